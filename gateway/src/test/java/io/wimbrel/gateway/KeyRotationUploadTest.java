package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.security.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The subscriber's key is rotated between the two chunks of a PUT. */
class KeyRotationUploadTest {
  private static final int CHUNK_BYTES = 640;

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(CHUNK_BYTES);

  @BeforeEach
  void rotateKeyDuringPut() throws IOException {
    var headers = Map.of("Content-Length", Integer.toString(2 * CHUNK_BYTES));
    try (var upload = new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", headers)) {
      upload.sendBody(new byte[CHUNK_BYTES]);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> gateway.namespace.getCalledMethods().contains("AppendChunks"));
      int subscriberId = gateway.subscribers.get(BUCKET).getSubscriberId();
      gateway.subscribers.put(
          BUCKET,
          Secrets.generateSubscriber(BUCKET).toBuilder().setSubscriberId(subscriberId).build());
      upload.sendBody(new byte[CHUNK_BYTES]);
      assertThat(upload.readResponse()).contains("InvalidAccessKeyId");
    }
  }

  @Test
  void abortsTheHiddenUploadOfTheFailedPut() {
    assertThat(gateway.namespace.getOpenUploadCount())
        .as("open uploads after the calls %s", gateway.namespace.getCalledMethods())
        .isZero();
  }
}
