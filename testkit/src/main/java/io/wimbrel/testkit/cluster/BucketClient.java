package io.wimbrel.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * An S3 client for one subscriber's bucket. Unlike an SDK client it never retries and owns no
 * threads, so a scenario can use thousands. A failed request throws an unchecked exception.
 */
public record BucketClient(HttpClient httpClient, URI endpoint, Subscriber subscriber) {
  public static final String REGION = "us-east-1";
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
  private static final int NOT_FOUND = 404;

  /** Returns an HTTP client that trusts the cluster's certificate authority. */
  public static HttpClient createHttpClient(Credentials credentials) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .sslContext(credentials.createSslContext())
        .build();
  }

  public void putObject(String key, byte[] content) {
    putObject(key, HttpRequest.BodyPublishers.ofByteArray(content));
  }

  public void putObject(String key, HttpRequest.BodyPublisher content) {
    sendRequest(SdkHttpMethod.PUT, key, content, _ -> {});
  }

  /** Returns the content of key, which must exist. */
  public byte[] getObject(String key) {
    var content = new ByteArrayOutputStream();
    if (!readObject(key, content::writeBytes)) {
      throw new IllegalStateException("key '" + key + "' does not exist");
    }
    return content.toByteArray();
  }

  /** Streams the content of key to consumer. Returns false if the key does not exist. */
  public boolean readObject(String key, Consumer<byte[]> consumer) {
    return sendRequest(SdkHttpMethod.GET, key, HttpRequest.BodyPublishers.noBody(), consumer)
        != NOT_FOUND;
  }

  /** Streams length bytes from offset to consumer. Returns false if the key does not exist. */
  public boolean readRange(String key, long offset, long length, Consumer<byte[]> consumer) {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return sendRequest(
            SdkHttpMethod.GET, key, HttpRequest.BodyPublishers.noBody(), consumer, "Range", range)
        != NOT_FOUND;
  }

  public void deleteObject(String key) {
    sendRequest(SdkHttpMethod.DELETE, key, HttpRequest.BodyPublishers.noBody(), _ -> {});
  }

  private int sendRequest(
      SdkHttpMethod method,
      String key,
      HttpRequest.BodyPublisher body,
      Consumer<byte[]> consumer,
      String... headerNamesAndValues) {
    URI uri =
        URI.create(
            endpoint.resolve("/")
                + subscriber.getName()
                + "/"
                + SdkHttpUtils.urlEncodeIgnoreSlashes(key));
    HttpRequest.Builder request = HttpRequest.newBuilder(uri).method(method.name(), body);
    if (headerNamesAndValues.length > 0) {
      request.headers(headerNamesAndValues);
    }
    signRequest(method, uri)
        .forEachHeader((name, values) -> {
          if (!name.equalsIgnoreCase("Host")) {
            request.header(name, values.getFirst());
          }
        });
    CompletableFuture<HttpResponse<String>> exchange =
        httpClient.sendAsync(
            request.build(),
            info ->
                info.statusCode() / 100 == 2
                    ? HttpResponse.BodySubscribers.mapping(
                        HttpResponse.BodySubscribers.ofByteArrayConsumer(
                            bytes -> bytes.ifPresent(consumer)),
                        _ -> "")
                    : HttpResponse.BodySubscribers.ofString(UTF_8));
    try {
      HttpResponse<String> response =
          Rpcs.await(exchange.copy().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS));
      int status = response.statusCode();
      if (status / 100 != 2 && !(status == NOT_FOUND && method == SdkHttpMethod.GET)) {
        throw new IllegalStateException(
            "%s %s returned status %d: %s".formatted(method, uri, status, response.body()));
      }
      return status;
    } finally {
      exchange.cancel(true);
    }
  }

  private SdkHttpRequest signRequest(SdkHttpMethod method, URI uri) {
    return SIGNER
        .sign(signing ->
            signing
                .identity(
                    AwsCredentialsIdentity.create(
                        subscriber.getAccessKeyId(), subscriber.getSecretAccessKey()))
                .request(SdkHttpRequest.builder().method(method).uri(uri).build())
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, REGION)
                .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
        .request();
  }

  /** Omits the subscriber's secret key. */
  @Override
  public String toString() {
    return endpoint + "/" + subscriber.getName();
  }
}
