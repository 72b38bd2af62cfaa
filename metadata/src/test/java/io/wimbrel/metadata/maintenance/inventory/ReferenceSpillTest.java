package io.wimbrel.metadata.maintenance.inventory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.ChunkRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferenceSpillTest {
  @Test
  void readsEachHostsSegmentsFromAnUnlinkedFile(@TempDir Path directory) {
    try (var spill = ReferenceSpill.createSpill(directory)) {
      IntStream.range(0, 6).forEach(i -> spill.writeReferences(1 + i % 2, createReference(i)));
      var references = new HostReferences();
      spill.readReferences(2, references);
      spill.readReferences(3, references);
      assertThat(IntStream.range(0, references.getCount()).mapToLong(references::getChunkId))
          .containsExactlyInAnyOrder(1L, 3L, 5L);
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void rejectsEveryChangedByteAndTruncation(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("spill");
    try (var spill = new ReferenceSpill(FileChannel.open(path, CREATE_NEW, READ, WRITE))) {
      spill.writeReferences(1, createReference(1));
      spill.writeReferences(1, createReference(2));
      byte[] original = Files.readAllBytes(path);
      assertThat(original).hasSize(64);
      for (int offset = 0; offset < original.length; offset++) {
        byte[] changed = original.clone();
        changed[offset] ^= 32;
        for (byte[] content : List.of(changed, Arrays.copyOf(original, offset))) {
          Files.write(path, content);
          assertThatThrownBy(() -> spill.readReferences(1, new HostReferences()))
              .isInstanceOf(UncheckedIOException.class);
        }
      }
    }
  }

  private static HostReferences createReference(int chunkIndex) {
    var references = new HostReferences();
    references.addReference(chunkIndex, ChunkRecord.newBuilder().setChunkId(chunkIndex).build(), 0);
    return references;
  }
}
