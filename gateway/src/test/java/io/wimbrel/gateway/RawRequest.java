package io.wimbrel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** A signed request on its own socket. The test decides when to send the body and to read. */
final class RawRequest implements AutoCloseable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("Content-Length: (\\d+)");

  private final Socket socket;

  RawRequest(
      URI endpoint, String method, String bucket, String keyAndQuery, Map<String, String> headers)
      throws IOException {
    this(endpoint, method, bucket, keyAndQuery, headers, "HTTP/1.1");
  }

  RawRequest(
      URI endpoint,
      String method,
      String bucket,
      String keyAndQuery,
      Map<String, String> headers,
      String version)
      throws IOException {
    this(
        endpoint,
        method,
        GatewayFixture.getCredentials(bucket),
        "/" + bucket + "/" + keyAndQuery,
        headers,
        version);
  }

  RawRequest(
      URI endpoint,
      String method,
      AwsBasicCredentials credentials,
      String target,
      Map<String, String> headers,
      String version)
      throws IOException {
    // The scheme is not signed, and the signer leaves a payload unsigned only for https.
    var request =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.fromValue(method))
            .uri(endpoint.resolve(target))
            .protocol("https");
    headers.forEach(request::putHeader);
    var message = new StringBuilder(method + " " + target + " " + version + "\r\n");
    AwsV4HttpSigner.create()
        .sign(signing ->
            signing
                .identity(credentials)
                .request(request.build())
                .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
                .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false))
        .request()
        .forEachHeader((name, values) -> message.append(name + ": " + values.getFirst() + "\r\n"));
    socket = new Socket(endpoint.getHost(), endpoint.getPort());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write((message + "\r\n").getBytes(UTF_8));
  }

  void sendBody(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  void closeOutput() throws IOException {
    socket.shutdownOutput();
  }

  byte[] readBytes(int length) throws IOException {
    return socket.getInputStream().readNBytes(length);
  }

  String readHeaders() throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    var headers = new StringBuilder();
    while (headers.indexOf("\r\n\r\n") < 0) {
      headers.append((char) input.readUnsignedByte());
    }
    return headers.toString();
  }

  String readResponse() throws IOException {
    String headers = readHeaders();
    Matcher length = CONTENT_LENGTH.matcher(headers);
    return headers
        + new String(
            socket
                .getInputStream()
                .readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0),
            UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
