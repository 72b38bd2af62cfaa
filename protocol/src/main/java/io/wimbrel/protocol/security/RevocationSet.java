package io.wimbrel.protocol.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.Revocation;
import io.wimbrel.protocol.v1.Revocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The revoked node names that a process knows. The set only grows, and accepts only what an
 * authority has signed, so it may be merged from any source in any order. Thread-safe.
 */
public final class RevocationSet {
  private static final String FILE_NAME = "revocations";

  private final List<X509Certificate> authorities;
  private final Map<String, Revocation> revocationsByName = new ConcurrentHashMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile long digest;

  RevocationSet(List<X509Certificate> authorities) {
    this.authorities = authorities;
  }

  public boolean isRevoked(String name) {
    return revocationsByName.containsKey(name);
  }

  /** Returns a value that is equal for sets with equal names, and 0 for the empty set. */
  public long getDigest() {
    return digest;
  }

  /** Calls listener after each addition. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Ignores any revocation that no trusted authority has signed. */
  public synchronized void addRevocations(Revocations revocations) {
    int previousCount = revocationsByName.size();
    for (Revocation revocation : revocations.getRevocationsList()) {
      if (!isRevoked(revocation.getName())
          && authorities.stream().anyMatch(authority -> isSignedBy(revocation, authority))) {
        revocationsByName.put(revocation.getName(), revocation);
        digest = digest + Hashing.sha256().hashString(revocation.getName(), UTF_8).asLong();
      }
    }
    if (revocationsByName.size() > previousCount) {
      listeners.forEach(Runnable::run);
    }
  }

  public Revocations listRevocations() {
    return Revocations.newBuilder().addAllRevocations(revocationsByName.values()).build();
  }

  /** Adds the revocations of the file in directory, if it has one. */
  public void loadFile(Path directory) {
    addRevocations(readFile(directory));
  }

  public void saveFile(Path directory) {
    extendFile(directory, listRevocations());
  }

  /** Adds revocations to the file in directory, without verifying them. */
  public static void extendFile(Path directory, Revocations revocations) {
    var merged = new LinkedHashSet<>(readFile(directory).getRevocationsList());
    if (merged.addAll(revocations.getRevocationsList())) {
      SecretFiles.writeSecretFile(
          directory.resolve(FILE_NAME),
          Revocations.newBuilder().addAllRevocations(merged).build().toByteArray());
    }
  }

  private static Revocations readFile(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    try {
      return DurableFiles.exists(file)
          ? Revocations.parseFrom(Files.readAllBytes(file))
          : Revocations.getDefaultInstance();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read %s: %s; if it is damaged, delete it, because every metadata node has a copy"
              .formatted(file, e),
          e);
    }
  }

  static Revocation signRevocation(String name, PrivateKey authorityKey) {
    try {
      var signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
      signature.initSign(authorityKey);
      signature.update(encodeStatement(name));
      return Revocation.newBuilder()
          .setName(name)
          .setSignature(ByteString.copyFrom(signature.sign()))
          .build();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign the revocation of '" + name + "': " + e, e);
    }
  }

  static boolean isSignedBy(Revocation revocation, X509Certificate authority) {
    try {
      var signature = Signature.getInstance(CertificateAuthority.SIGNATURE_ALGORITHM);
      signature.initVerify(authority.getPublicKey());
      signature.update(encodeStatement(revocation.getName()));
      return signature.verify(revocation.getSignature().toByteArray());
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  private static byte[] encodeStatement(String name) {
    return ("wimbrel revocation: " + name).getBytes(UTF_8);
  }
}
