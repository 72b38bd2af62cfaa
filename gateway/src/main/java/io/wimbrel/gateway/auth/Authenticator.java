package io.wimbrel.gateway.auth;

import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import java.io.InputStream;
import java.time.Instant;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Authenticates a request from its headers alone, before any of its body is read. */
public final class Authenticator {
  /** The caller, and the body that its signature covers. */
  public record Result(Caller caller, SignedBody body) {}

  private static final Pattern WHITESPACE = Pattern.compile("[ \\t]+");

  private final SubscriberDirectory subscribers;

  public Authenticator(SubscriberDirectory subscribers) {
    this.subscribers = subscribers;
  }

  public Result authenticateRequest(S3Request request, InputStream rawBody) {
    Authorization authorization = Authorization.parseRequest(request);
    authorization.checkTime(request, Instant.now());
    for (String name : request.headers().keySet()) {
      // The payload hash has its own line in the canonical request.
      boolean required =
          name.equals("host")
              || (name.startsWith("x-amz-") && !name.equals(SignedBody.HASH_HEADER));
      if (required && !authorization.signedHeaders().contains(name)) {
        throw S3Error.ACCESS_DENIED.createException("header " + name + " must be signed");
      }
    }
    if (!authorization.presigned() && request.findHeader(SignedBody.HASH_HEADER) == null) {
      throw S3Error.INVALID_REQUEST.createException(
          "header " + SignedBody.HASH_HEADER + " is required");
    }
    String payloadHash =
        request
            .headers()
            .getOrDefault(
                SignedBody.HASH_HEADER,
                request
                    .parameters()
                    .getOrDefault("X-Amz-Content-Sha256", SignedBody.UNSIGNED_PAYLOAD));
    Caller caller = getCaller(authorization.accessKeyId());
    var signatures =
        new SignatureChain(
            caller.key().getSecretAccessKey(), authorization.timestamp(), authorization.scope());
    signatures.verifyRequest(
        createCanonicalRequest(request, authorization, payloadHash), authorization.signature());
    return new Result(caller, new SignedBody(request, rawBody, payloadHash, signatures));
  }

  /** Returns the current records of an earlier result's caller, or throws InvalidAccessKeyId. */
  public Caller refreshCaller(Caller caller) {
    Caller current = getCaller(caller.key().getAccessKeyId());
    if (current.subscriber().getSubscriberId() != caller.subscriber().getSubscriberId()) {
      throw createUnknownKeyException();
    }
    return current;
  }

  private Caller getCaller(String accessKeyId) {
    return subscribers
        .findByAccessKey(accessKeyId)
        .flatMap(subscriber ->
            SubscriberRecords.findKey(subscriber, accessKeyId)
                .map(key -> new Caller(subscriber, key)))
        .orElseThrow(Authenticator::createUnknownKeyException);
  }

  private static GatewayException createUnknownKeyException() {
    return S3Error.INVALID_ACCESS_KEY_ID.createException(
        "no subscriber has the request's access key id");
  }

  private static String createCanonicalRequest(
      S3Request request, Authorization authorization, String payloadHash) {
    Map<String, String> parameters = new TreeMap<>();
    request
        .parameters()
        .forEach((name, value) ->
            parameters.put(
                PercentEncoding.encodeComponent(name), PercentEncoding.encodeComponent(value)));
    parameters.remove("X-Amz-Signature");
    StringJoiner query = new StringJoiner("&");
    parameters.forEach((name, value) -> query.add(name + "=" + value));

    StringJoiner lines = new StringJoiner("\n");
    lines
        .add(request.method())
        .add(PercentEncoding.encodePath(request.path()))
        .add(query.toString());
    for (String name : authorization.signedHeaders()) {
      lines.add(name + ":" + WHITESPACE.matcher(request.getHeader(name)).replaceAll(" "));
    }
    return lines
        .add("")
        .add(String.join(";", authorization.signedHeaders()))
        .add(payloadHash)
        .toString();
  }
}
