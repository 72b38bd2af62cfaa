package io.wimbrel.gateway.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.wimbrel.gateway.checksum.Digests;
import io.wimbrel.gateway.http.S3Error;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Verifies a request's signature, then those of its payload chunks and trailer, in order. */
final class SignatureChain {
  static final String ALGORITHM = "AWS4-HMAC-SHA256";
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final String EMPTY_HASH = hashText("");

  private final Mac mac;
  private final String timestampAndScope;
  private String previousSignature = "";

  SignatureChain(String secretAccessKey, String timestamp, String scope) {
    timestampAndScope = timestamp + "\n" + scope;
    try {
      mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(("AWS4" + secretAccessKey).getBytes(UTF_8), MAC_ALGORITHM));
      for (String component : scope.split("/", -1)) {
        mac.init(new SecretKeySpec(mac.doFinal(component.getBytes(UTF_8)), MAC_ALGORITHM));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot initialize " + MAC_ALGORITHM, e);
    }
  }

  void verifyRequest(String canonicalRequest, String signature) {
    verifySignature("request", ALGORITHM, hashText(canonicalRequest), signature);
  }

  void verifyChunk(String chunkHash, String signature) {
    verifySignature(
        "payload chunk",
        ALGORITHM + "-PAYLOAD",
        previousSignature + "\n" + EMPTY_HASH + "\n" + chunkHash,
        signature);
  }

  void verifyTrailer(String canonicalTrailer, String signature) {
    verifySignature(
        "trailer",
        ALGORITHM + "-TRAILER",
        previousSignature + "\n" + hashText(canonicalTrailer),
        signature);
  }

  private void verifySignature(String subject, String algorithm, String content, String signature) {
    String stringToSign = algorithm + "\n" + timestampAndScope + "\n" + content;
    String expected = HexFormat.of().formatHex(mac.doFinal(stringToSign.getBytes(UTF_8)));
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), signature.getBytes(UTF_8))) {
      throw S3Error.SIGNATURE_DOES_NOT_MATCH.createException(
          subject + " signature differs from the computed one; check the secret access key");
    }
    previousSignature = expected;
  }

  /** Header text holds one character per received byte, so ISO-8859-1 restores the signed bytes. */
  private static String hashText(String text) {
    return HexFormat.of()
        .formatHex(Digests.createDigest("SHA-256").digest(text.getBytes(ISO_8859_1)));
  }
}
