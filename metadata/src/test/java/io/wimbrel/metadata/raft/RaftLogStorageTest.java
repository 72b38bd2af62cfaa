package io.wimbrel.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.RaftOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogStorageTest {
  @Test
  void resetLeavesNoEntryAfterRestart(@TempDir Path directory) throws IOException {
    var log = RaftLogStorage.openLog(directory, new RaftOptions());
    for (int index = 1; index <= 8; index++) {
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(index, 1));
      assertThat(log.appendEntry(entry)).isTrue();
    }
    assertThat(log.reset(6)).isTrue();
    log.shutdown();

    var reopened = RaftLogStorage.openLog(directory, new RaftOptions());
    try {
      assertThat(reopened.getFirstLogIndex()).isEqualTo(6);
      assertThat(reopened.getLastLogIndex()).isLessThan(6);
      assertThat(IntStream.rangeClosed(1, 8).mapToObj(reopened::getEntry)).containsOnlyNulls();
    } finally {
      reopened.shutdown();
    }
  }
}
