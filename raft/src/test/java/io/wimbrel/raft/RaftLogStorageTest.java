package io.wimbrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogStorageTest {
  @Test
  void resetLeavesNoEntryAfterRestart(@TempDir Path directory) throws IOException {
    var log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    for (int index = 1; index <= 8; index++) {
      appendDataEntry(log, index, 1);
    }
    assertThat(log.reset(6)).isTrue();
    log.shutdown();

    var reopened = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    try {
      assertThat(reopened.isDamaged()).isFalse();
      assertThat(reopened.getFirstLogIndex()).isEqualTo(6);
      assertThat(reopened.getLastLogIndex()).isLessThan(6);
      assertThat(IntStream.rangeClosed(1, 8).mapToObj(reopened::getEntry)).containsOnlyNulls();
    } finally {
      reopened.shutdown();
    }
  }

  @Test
  void ignoresConfigurationWhoseEntryWasReplaced(@TempDir Path directory) throws IOException {
    var log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    for (int index = 1; index <= 2; index++) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
      entry.setId(new LogId(index, 1));
      entry.setPeers(List.of(new PeerId("node", index)));
      assertThat(log.appendEntry(entry)).isTrue();
    }
    // Overwriting the entry keeps the configuration's copy, as an interrupted truncation does.
    appendDataEntry(log, 2, 2);
    log.shutdown();

    var configurations = new ConfigurationManager();
    RaftLogStorage.openLog(directory, new RaftOptions(), configurations).shutdown();
    assertThat(configurations.getLastConfiguration().getId()).isEqualTo(new LogId(1, 1));
  }

  @Test
  void returnsRecentEntriesOnlyUntilTheyAreTruncated(@TempDir Path directory) throws IOException {
    var log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    try {
      IntStream.rangeClosed(1, 8).forEach(index -> appendDataEntry(log, index, 1));
      assertThat(log.truncateSuffix(6)).isTrue();
      assertThat(log.getEntry(7)).isNull();

      LogEntry replacement = appendDataEntry(log, 7, 2);
      assertThat(log.getEntry(7).getData()).isEqualTo(replacement.getData());
      assertThat(log.getEntry(7).getChecksum()).isEqualTo(replacement.getChecksum());
      assertThat(IntStream.of(3, 6, 7, 8).mapToObj(log::getTerm)).containsExactly(1L, 1L, 2L, 0L);

      assertThat(log.truncatePrefix(8)).isTrue();
      assertThat(log.getEntry(7)).isNull();
    } finally {
      log.shutdown();
    }
  }

  @Test
  void remembersLostEntriesUntilTheDamageIsCleared(@TempDir Path directory) throws IOException {
    var log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    appendDataEntry(log, 'a', 'x');
    appendDataEntry(log, 'b', 'x');
    appendDataEntry(log, 'c', 'x');
    log.shutdown();
    // The tag and length of the data field precede the two bytes.
    LogDamage.damageRecord(directory, "\2bx");

    log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    assertThat(log.getLastLogIndex()).isEqualTo('a');
    assertThat(log.isDamaged()).isTrue();
    appendDataEntry(log, 'b', 'y');
    appendDataEntry(log, 'c', 'y');
    log.shutdown();

    log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    assertThat(log.isDamaged()).isTrue();
    log.clearDamage();
    log.shutdown();

    log = RaftLogStorage.openLog(directory, new RaftOptions(), new ConfigurationManager());
    assertThat(log.isDamaged()).isFalse();
    log.shutdown();
  }

  private static LogEntry appendDataEntry(RaftLogStorage log, int index, int term) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.wrap(new byte[] {(byte) index, (byte) term}));
    entry.setChecksum(entry.checksum());
    assertThat(log.appendEntry(entry)).isTrue();
    return entry;
  }
}
