package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static io.wimbrel.gateway.GatewayFixture.getCredentials;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.http.auth.spi.signer.SignRequest;
import software.amazon.awssdk.http.auth.spi.signer.SignedRequest;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** Signs requests with the AWS SDK, and damages their bodies in transit. */
class PayloadVerificationTest {
  private static final String CONTENT = "x".repeat(299_997) + "END";
  private static final byte[] PREVIOUS_CONTENT = createContent(10);

  enum PayloadMode {
    WHOLE_PAYLOAD_SIGNED(true, false, false),
    CHUNKS_SIGNED(true, true, false),
    CHUNKS_AND_TRAILER_SIGNED(true, true, true),
    UNSIGNED_WITH_TRAILER(false, true, true),
    UNSIGNED_WITH_CHECKSUM_HEADER(false, false, true);

    final boolean signed;
    final boolean chunked;
    final boolean checksummed;

    PayloadMode(boolean signed, boolean chunked, boolean checksummed) {
      this.signed = signed;
      this.chunked = chunked;
      this.checksummed = checksummed;
    }
  }

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);

  @BeforeEach
  void storePreviousVersion() {
    gateway.putObject("key", PREVIOUS_CONTENT);
  }

  @ParameterizedTest
  @EnumSource
  void acceptsIntactBody(PayloadMode mode) throws IOException {
    assertThat(sendPut(mode, body -> body)).startsWith("HTTP/1.1 200");
    assertThat(gateway.getContent("key")).isEqualTo(CONTENT.getBytes(UTF_8));
  }

  @ParameterizedTest
  @EnumSource
  void commitsNothingWhenLastByteIsWrong(PayloadMode mode) throws IOException {
    String signedCode = mode.chunked ? "SignatureDoesNotMatch" : "XAmzContentSHA256Mismatch";
    assertRejected(
        mode.signed ? signedCode : "BadDigest",
        sendPut(mode, body -> body.replace("xEND", "xENd")));
  }

  @ParameterizedTest
  @EnumSource
  void commitsNothingWhenBodyIsTruncated(PayloadMode mode) throws IOException {
    assertRejected(
        "IncompleteBody", sendPut(mode, body -> body.substring(0, body.indexOf("xEND"))));
  }

  @Test
  void rejectsAlteredOrMissingTrailer() throws IOException {
    UnaryOperator<String> renameTrailer =
        body -> body.replace("x-amz-checksum-crc32:", "x-amz-checksum-other:");
    assertRejected(
        "SignatureDoesNotMatch", sendPut(PayloadMode.CHUNKS_AND_TRAILER_SIGNED, renameTrailer));
    assertRejected(
        "MalformedTrailerError", sendPut(PayloadMode.UNSIGNED_WITH_TRAILER, renameTrailer));
  }

  @Test
  void rejectsTrailerThatWouldNotBeVerified() throws IOException {
    // The signer moves the header that x-amz-trailer names into the trailer.
    var request =
        createPutRequest()
            .putHeader("x-amz-trailer", "crc32")
            .putHeader("crc32", "AAAAAA==")
            .build();
    SignedRequest signed =
        AwsV4HttpSigner.create()
            .sign(signing ->
                configureSigning(signing, PayloadMode.UNSIGNED_WITH_TRAILER)
                    .request(request)
                    .putProperty(AwsV4HttpSigner.CHECKSUM_ALGORITHM, null));
    assertRejected("MalformedTrailerError", sendRequest(signed, message -> message));
  }

  @Test
  void rejectsUnsignedHeaderAndStaleSignature() throws IOException {
    assertRejected(
        "AccessDenied",
        sendPut(
            PayloadMode.WHOLE_PAYLOAD_SIGNED,
            message -> message.replaceFirst("\r\n", "\r\nx-amz-meta-added: 1\r\n")));
    Clock staleClock = Clock.offset(Clock.systemUTC(), Duration.ofMinutes(-16));
    assertRejected(
        "RequestTimeTooSkewed",
        sendRequest(signPut(PayloadMode.WHOLE_PAYLOAD_SIGNED, staleClock), message -> message));
  }

  @Test
  void rejectsWrongContentMd5() {
    assertS3Error(
        "BadDigest",
        () ->
            gateway.putObject(
                "key", new byte[1], request -> request.contentMD5("A".repeat(22) + "==")));
    assertS3Error(
        "InvalidDigest",
        () -> gateway.putObject("key", new byte[1], request -> request.contentMD5("short")));
    assertThat(gateway.getContent("key")).isEqualTo(PREVIOUS_CONTENT);
  }

  private void assertRejected(String expectedCode, String response) {
    assertThat(response).contains("<Code>" + expectedCode + "</Code>");
    assertThat(gateway.getContent("key")).isEqualTo(PREVIOUS_CONTENT);
    assertThat(gateway.namespace.getOpenUploadCount()).isZero();
  }

  private String sendPut(PayloadMode mode, UnaryOperator<String> transformation)
      throws IOException {
    return sendRequest(signPut(mode, Clock.systemUTC()), transformation);
  }

  private SignedRequest signPut(PayloadMode mode, Clock clock) {
    return AwsV4HttpSigner.create()
        .sign(signing ->
            configureSigning(signing, mode)
                .request(createPutRequest().build())
                .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, clock));
  }

  private SdkHttpRequest.Builder createPutRequest() {
    // The scheme is not signed, and the signer leaves a payload unsigned only for https.
    return SdkHttpRequest.builder()
        .method(SdkHttpMethod.PUT)
        .uri(gateway.endpoint.resolve("/alice/key"))
        .protocol("https")
        .putHeader("Content-Length", Integer.toString(CONTENT.length()));
  }

  private static SignRequest.Builder<AwsCredentialsIdentity> configureSigning(
      SignRequest.Builder<AwsCredentialsIdentity> signing, PayloadMode mode) {
    return signing
        .identity(getCredentials(BUCKET))
        .payload(ContentStreamProvider.fromUtf8String(CONTENT))
        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
        .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, mode.signed)
        .putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, mode.chunked)
        .putProperty(
            AwsV4HttpSigner.CHECKSUM_ALGORITHM,
            mode.checksummed ? DefaultChecksumAlgorithm.CRC32 : null);
  }

  private String sendRequest(SignedRequest signed, UnaryOperator<String> transformation)
      throws IOException {
    var message = new StringBuilder("PUT /alice/key HTTP/1.1\r\nConnection: close\r\n");
    signed
        .request()
        .forEachHeader((name, values) ->
            message.append(name).append(": ").append(String.join(",", values)).append("\r\n"));
    message
        .append("\r\n")
        .append(new String(signed.payload().orElseThrow().newStream().readAllBytes(), UTF_8));
    try (var socket = new Socket(gateway.endpoint.getHost(), gateway.endpoint.getPort())) {
      socket.setSoTimeout(30_000);
      socket.getOutputStream().write(transformation.apply(message.toString()).getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
