package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Sends S3 requests to the gateways in turn, and records each request and response. */
final class RecordingClient implements AutoCloseable {
  private final HttpClient httpClient;
  private final List<URI> gateways;
  private final EventSink events;
  private final AtomicLong nextOperationId = new AtomicLong(1);

  RecordingClient(ClusterClient client, List<URI> gateways, EventSink events) {
    this.gateways = gateways;
    this.events = events;
    httpClient = BucketClient.createHttpClient(client.getContext().credentials());
  }

  ClientCompleted putObject(Subscriber subscriber, String key, byte[] content, String contentHash) {
    return sendRequest(
        ClientInvoked.Operation.PUT,
        subscriber,
        key,
        contentHash,
        (bucket, _) -> bucket.putObject(key, content));
  }

  ClientCompleted deleteObject(Subscriber subscriber, String key) {
    return sendRequest(
        ClientInvoked.Operation.DELETE,
        subscriber,
        key,
        "",
        (bucket, _) -> bucket.deleteObject(key));
  }

  ClientCompleted getObject(Subscriber subscriber, String key) {
    return sendRequest(
        ClientInvoked.Operation.GET,
        subscriber,
        key,
        "",
        (bucket, result) -> {
          var hash = new ContentHash();
          if (bucket.readObject(
              key,
              bytes -> {
                hash.addBytes(bytes);
                result.setReceivedBytes(result.getReceivedBytes() + bytes.length);
              })) {
            result.setContentHash(hash.finishHash());
          } else {
            result.setOutcome(ClientCompleted.Outcome.NOT_FOUND);
          }
        });
  }

  private ClientCompleted sendRequest(
      ClientInvoked.Operation operation,
      Subscriber subscriber,
      String key,
      String contentHash,
      BiConsumer<BucketClient, ClientCompleted.Builder> request) {
    long operationId = nextOperationId.getAndIncrement();
    int gatewayIndex = Math.floorMod(operationId, gateways.size());
    events.recordEvent(() ->
        ClientInvoked.newBuilder()
            .setOperationId(operationId)
            .setOperation(operation)
            .setSubscriberId(subscriber.getSubscriberId())
            .setKey(key)
            .setContentHash(contentHash)
            .setGatewayName(Role.GATEWAY + "-" + gatewayIndex)
            .build());
    var result =
        ClientCompleted.newBuilder()
            .setOperationId(operationId)
            .setOutcome(ClientCompleted.Outcome.OK);
    try {
      request.accept(new BucketClient(httpClient, gateways.get(gatewayIndex), subscriber), result);
    } catch (RuntimeException e) {
      result
          .setOutcome(ClientCompleted.Outcome.FAILED)
          .setError(requireNonNullElse(e.getMessage(), e.toString()));
    }
    events.recordEvent(result::build);
    return result.build();
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
