package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest {
  @TempDir Path directory;

  @Test
  void unreadableDirectoryIsNotEmpty() throws IOException {
    Path loop = directory.resolve("backups");
    var store = new DirectoryStore(Files.createSymbolicLink(loop, loop));

    assertThatThrownBy(() -> store.listObjects("")).hasMessageContaining("backups");
    assertThatThrownBy(() -> store.findFingerprint("identity")).hasMessageContaining("backups");
  }

  @Test
  void failedWriteLeavesNothing() {
    var store = new DirectoryStore(directory);

    assertThatThrownBy(() ->
            store.writeObject(
                "object",
                output -> {
                  output.write(1);
                  throw new IOException("the source failed");
                }))
        .hasMessage("the source failed");

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void deletesThePartialFileOfAnotherWriterOnlyOnceItIsAbandoned() throws IOException {
    var store = new DirectoryStore(directory);
    Path partialFile = Files.writeString(directory.resolve("backup-1.partial"), "first block");

    store.writeObject("first", _ -> {});
    assertThat(partialFile).exists();

    Files.setLastModifiedTime(partialFile, FileTime.fromMillis(0));
    store.writeObject("second", _ -> {});
    assertThat(store.listObjects("")).containsExactly("first", "second");
  }
}
