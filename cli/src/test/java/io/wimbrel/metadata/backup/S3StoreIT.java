package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.cli.S3Server;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.security.CredentialBundles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

@DisabledIfEnvironmentVariable(named = "WIMBREL_NO_S3_SERVER", matches = "1")
class S3StoreIT {
  @TempDir static Path directory;
  @AutoClose private static S3Server server;

  @BeforeAll
  static void startServer() throws IOException {
    server = new S3Server(directory.resolve("s3"));
    server.createBucket();
    server.writeKeyFile(directory);
  }

  @Test
  void objectOfSeveralPartsAppearsWholeOrNotAtAll() throws IOException {
    byte[] content = new byte[2 * S3Store.PART_BYTES + 1];
    new Random(1).nextBytes(content);
    try (BackupStore store = openStore("parts", directory)) {
      assertThatThrownBy(() ->
              store.writeObject(
                  "failed",
                  output -> {
                    output.write(content);
                    throw new IOException("the source failed");
                  }))
          .hasMessage("the source failed");
      store.writeObject("whole", output -> output.write(content));

      assertThat(store.listObjects("")).containsExactly("whole");
      try (InputStream input = store.openObject("whole")) {
        assertThat(input.readAllBytes()).isEqualTo(content);
      }
    }
  }

  @Test
  void listsSeveralPagesOfOneDirectory() throws IOException {
    List<String> names = IntStream.range(1000, 2100).mapToObj(index -> "logs/" + index).toList();
    try (BackupStore store = openStore("pages/", directory)) {
      for (String name : names) {
        store.writeObject(name, _ -> {});
      }
      store.deleteObject(names.getLast());
      store.deleteObject("absent");

      assertThat(store.listObjects("logs/")).isEqualTo(names.subList(0, names.size() - 1));
      assertThat(store.listObjects("")).isEmpty();
    }
  }

  @Test
  void copyOfATargetIsNoOriginal() throws IOException {
    try (var original =
            new BackupTarget(openStore("original", directory), MasterKeyRing.createInsecureRing());
        var copy =
            new BackupTarget(openStore("copy", directory), MasterKeyRing.createInsecureRing())) {
      original.createIdentity();
      for (String name : original.getStore().listObjects("")) {
        try (InputStream input = original.getStore().openObject(name)) {
          copy.getStore().writeObject(name, input::transferTo);
        }
      }

      assertThat(original.isOriginal()).isTrue();
      assertThat(copy.isOriginal()).isFalse();
    }
  }

  @Test
  void missingOrWrongKeyIsAnErrorAndNoEmptyTarget(@TempDir Path credentials) throws IOException {
    try (BackupStore store = openStore("", credentials)) {
      assertThatThrownBy(() -> store.listObjects(""))
          .hasMessageContaining(CredentialBundles.BACKUP_KEY_FILE);

      Files.writeString(
          credentials.resolve(CredentialBundles.BACKUP_KEY_FILE),
          "{\"access_key_id\": \"wrong\", \"secret_access_key\": \"wrong\"}");
      assertThatThrownBy(() -> store.listObjects("")).hasMessageContaining("403");
      assertThatThrownBy(() -> store.findFingerprint("other")).hasMessageContaining("403");
    }
  }

  private static BackupStore openStore(String prefix, Path credentials) {
    ClusterConfig config =
        ConfigFiles.createStandaloneConfig(
            Map.of(
                "backup_s3_endpoint",
                server.getEndpoint(),
                "credentials_directory",
                credentials.toString()));
    return BackupStore.openStore("s3://" + S3Server.BUCKET + "/" + prefix, config);
  }
}
