package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.ShardRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Writes that are overtaken by a later write to their key. */
class AbandonedWriteTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final GatewayFixture gateway = new GatewayFixture(640);
  private final CompletableFuture<Void> callDelayed = new CompletableFuture<>();
  private final CompletableFuture<Void> callReleased = new CompletableFuture<>();

  @AfterEach
  void closeGateway() {
    callReleased.complete(null);
    gateway.close();
  }

  @Test
  void keepsNextWriteIfTheCommitWasSentAndNoDisconnectionIsSeen() throws IOException {
    assertDelayedDeletionKeepsNextWrite(DeleteFilesRequest.class);
  }

  @Test
  void keepsNextWriteIfTheBodyArrivesAfterIt() throws IOException {
    try (var upload =
        new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "1"))) {
      // One call fetches the ticket, and the other fills the epoch cache.
      await().atMost(TIMEOUT).until(() -> gateway.namespace.getCalledMethods().size() == 2);
      gateway.putObject("key", new byte[2]);
      upload.sendBody(new byte[1]);

      assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
    }
    assertThat(gateway.getContent("key")).hasSize(2);
  }

  @Test
  void dropsWriteWhoseClientDisconnectedBeforeItHadATicket() throws IOException {
    gateway.putObject("key", new byte[1]);
    delayNextCall(ShardRequest.class);
    sendDelayedRequest("DELETE").close();

    gateway.putObject("key", new byte[2]);
    finishRequests();

    assertThat(gateway.listKeys()).containsExactly("key");
  }

  @Test
  void dropsWriteWhoseDisconnectionIsBehindAPipelinedRequest() throws IOException {
    delayNextCall(ShardRequest.class);
    try (var deletion = sendDelayedRequest("DELETE")) {
      deletion.sendBody(new byte[] {'G', 'E', 'T'});
    }

    gateway.putObject("key", new byte[2]);
    finishRequests();

    assertThat(gateway.listKeys()).containsExactly("key");
  }

  /** A proxy may close without a reset after the first probe, so that only the third fails. */
  @Test
  void sendsThreeProbesBeforeTheCommitOfAHalfClosedClient() throws IOException {
    delayNextCall(ShardRequest.class);
    var probesRead = new CompletableFuture<Void>();
    try (var deletion = sendDelayedRequest("DELETE")) {
      deletion.closeOutput();
      gateway.putObject("key", new byte[2]);
      gateway.namespace.requestInterceptor = _ -> probesRead.join();
      callReleased.complete(null);

      assertThat(deletion.readBytes(3)).containsExactly('H', 'T', 'T');
    } finally {
      probesRead.complete(null);
    }
  }

  @Test
  @ExpectedToFail(
      value = "the shard cannot tell the write from a new one of another client",
      withExceptions = AssertionError.class)
  void keepsNextWriteIfTheTicketIsLateAndNoDisconnectionIsSeen() throws IOException {
    assertDelayedDeletionKeepsNextWrite(ShardRequest.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAfterALaterConditionalWriteOnlyIfItsClientStillWaits(boolean connected)
      throws IOException {
    delayNextCall(PutFilesRequest.class);
    RawRequest upload = sendDelayedRequest("PUT");
    if (!connected) {
      upload.close();
    }

    gateway.putObject("key", new byte[2], request -> request.ifNoneMatch("*"));
    finishRequests();
    upload.close();

    assertThat(gateway.getContent("key")).hasSize(connected ? 0 : 2);
  }

  @Test
  void deletesNoKeyTwiceWhenABatchNeedsANewTicket() {
    delayNextCall(DeleteFilesRequest.class);
    var keys =
        Stream.of("first", "second")
            .map(key -> ObjectIdentifier.builder().key(key).build())
            .toList();
    var deletion =
        CompletableFuture.runAsync(
            () ->
                gateway.client.deleteObjects(
                    request -> request.bucket(BUCKET).delete(batch -> batch.objects(keys))),
            Thread::startVirtualThread);
    assertThat(callDelayed).succeedsWithin(TIMEOUT);
    gateway.putObject("second", new byte[1], request -> request.ifNoneMatch("*"));
    gateway.namespace.requestInterceptor =
        message -> {
          if (message instanceof DeleteFilesRequest retry) {
            gateway.putObject("first", new byte[1]);
            assertThat(retry.getKeysList()).containsExactly("second");
          }
        };

    callReleased.complete(null);

    assertThat(deletion).succeedsWithin(TIMEOUT);
    assertThat(gateway.listKeys()).containsExactly("first");
  }

  private void assertDelayedDeletionKeepsNextWrite(Class<?> delayedMessageType) throws IOException {
    delayNextCall(delayedMessageType);
    try (var _ = sendDelayedRequest("DELETE")) {
      gateway.putObject("key", new byte[2]);
      finishRequests();
    }

    assertThat(gateway.listKeys()).containsExactly("key");
  }

  private void delayNextCall(Class<?> messageType) {
    gateway.namespace.requestInterceptor =
        message -> {
          if (messageType.isInstance(message) && callDelayed.complete(null)) {
            callReleased.join();
          }
        };
  }

  private RawRequest sendDelayedRequest(String method) throws IOException {
    var request =
        new RawRequest(gateway.endpoint, method, BUCKET, "key", Map.of("Content-Length", "0"));
    callDelayed.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    return request;
  }

  private void finishRequests() {
    callReleased.complete(null);
    var activeRequests = gateway.metrics.get("wimbrel.gateway.active.requests").gauge();
    await().atMost(TIMEOUT).until(() -> activeRequests.value() == 0);
  }
}
