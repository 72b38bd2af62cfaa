package io.wimbrel.testkit.hosts;

import static io.wimbrel.testkit.hosts.HostFixture.TIMEOUT;
import static io.wimbrel.testkit.hosts.HostFixture.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.NettyHostClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostSecretsTest {
  private final Path directory;
  @AutoClose private final HostFixture fixture;
  private final HostRecord oldRecord;
  private final HostRecord newRecord;

  HostSecretsTest(@TempDir Path directory) {
    this.directory = directory;
    fixture = new HostFixture(directory);
    oldRecord = fixture.addHost(HostSpec.newBuilder().setProvider("acme").setLatencyMs(300));
    newRecord =
        oldRecord.toBuilder()
            .setSecretKey(ByteString.copyFrom(Secrets.generateBytes(32)))
            .setVersion(2)
            .build();
  }

  @Test
  void acceptsBothSecretsAndThenOnlyTheNewOneAcrossRestarts() {
    assertRefused(newRecord);
    replaceSecrets(oldRecord, oldRecord, newRecord);
    fixture.restartProcess();
    probeHost(oldRecord).join();
    probeHost(newRecord).join();

    replaceSecrets(newRecord, newRecord);
    assertRefused(oldRecord);
    fixture.restartProcess();
    assertRefused(oldRecord);
    probeHost(newRecord).join();
  }

  @Test
  void closesTheOpenConnectionsOfAReplacedSecret() {
    replaceSecrets(oldRecord, oldRecord, newRecord);
    fixture.client.probeHost(oldRecord, TIMEOUT).join();
    replaceSecrets(newRecord, newRecord);
    assertFails(fixture.client.probeHost(oldRecord, TIMEOUT), HostException.Code.UNREACHABLE);
  }

  @Test
  void clientFinishesItsCallsWhileItChangesTheSecret() {
    replaceSecrets(oldRecord, oldRecord, newRecord);
    fixture.control.setShaping(true);
    byte[] piece = HostFixture.createPiece(1, 100_000);
    CompletableFuture<Long> write = fixture.writePiece(oldRecord, 1, 1, piece);
    fixture.client.probeHost(newRecord, TIMEOUT).join();
    write.join();

    replaceSecrets(newRecord, newRecord);
    // A caller that still has the old record uses the new connection.
    assertThat(fixture.readPiece(oldRecord, 1).join()).isEqualTo(piece);
  }

  @Test
  void refusesSecretsForAnEarlierOrUsedExchange() {
    byte[] earlierKey = fixture.client.beginKeyExchange(oldRecord, TIMEOUT).join();
    byte[] lastKey = fixture.client.beginKeyExchange(oldRecord, TIMEOUT).join();
    List<ByteString> newSecrets = List.of(newRecord.getSecretKey());
    assertFails(
        fixture.client.replaceSecrets(oldRecord, earlierKey, newSecrets, TIMEOUT),
        HostException.Code.STALE_EPOCH);
    fixture
        .client
        .replaceSecrets(oldRecord, lastKey, List.of(oldRecord.getSecretKey()), TIMEOUT)
        .join();
    assertFails(
        fixture.client.replaceSecrets(oldRecord, lastKey, newSecrets, TIMEOUT),
        HostException.Code.STALE_EPOCH);
    assertRefused(newRecord);
  }

  @Test
  void keepsItsSecretsIfItCannotStoreNewOnes() throws IOException {
    Files.createFile(directory.resolve("data/secrets"));
    byte[] publicKey = fixture.client.beginKeyExchange(oldRecord, TIMEOUT).join();
    assertFails(
        fixture.client.replaceSecrets(
            oldRecord, publicKey, List.of(newRecord.getSecretKey()), TIMEOUT),
        HostException.Code.STORAGE_ERROR);
    probeHost(oldRecord).join();
    assertRefused(newRecord);
  }

  private void replaceSecrets(HostRecord caller, HostRecord... accepted) {
    try (var client = new NettyHostClient(fixture.eventLoops, NetworkInterceptors.NONE)) {
      byte[] publicKey = client.beginKeyExchange(caller, TIMEOUT).join();
      client
          .replaceSecrets(
              caller,
              publicKey,
              Stream.of(accepted).map(HostRecord::getSecretKey).toList(),
              TIMEOUT)
          .join();
    }
  }

  private void assertRefused(HostRecord host) {
    assertFails(probeHost(host), HostException.Code.UNREACHABLE);
  }

  /** Uses a new connection. */
  private CompletableFuture<?> probeHost(HostRecord host) {
    var client = new NettyHostClient(fixture.eventLoops, NetworkInterceptors.NONE);
    return client.probeHost(host, TIMEOUT).whenComplete((_, _) -> client.close());
  }
}
