package io.wimbrel.host.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.HostIdentities;
import io.wimbrel.protocol.piece.SecretExchange;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The secrets that one host accepts: the one in its list, until the cluster replaces it. Then they
 * are the lines of a file, in hexadecimal. Thread-safe.
 */
public final class HostSecrets {
  private static final Logger LOG = LoggerFactory.getLogger(HostSecrets.class);

  private final Path file;
  private final Set<Runnable> listeners = ConcurrentHashMap.newKeySet();
  private volatile List<ByteString> secrets;
  private @Nullable SecretExchange lastExchange;

  /** Reads the host's file in directory, if there is one. */
  public HostSecrets(Path directory, HostRecord host) {
    file = directory.resolve(HexFormat.of().formatHex(host.getIdentity().toByteArray()));
    secrets = DurableFiles.exists(file) ? readSecrets(file) : List.of(host.getSecretKey());
  }

  private static List<ByteString> readSecrets(Path file) {
    try {
      List<String> lines = Files.readAllLines(file);
      int digitCount = 2 * HostIdentities.SECRET_KEY_BYTES;
      if (lines.isEmpty()
          || !lines.stream().allMatch(line -> line.matches("\\p{XDigit}{" + digitCount + "}"))) {
        throw new IllegalArgumentException(
            "%s must have lines of %d hexadecimal digits; delete it, and run 'wimbrel keys reset-hosts'"
                .formatted(file, digitCount));
      }
      return lines.stream().map(ByteString::fromHex).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e, e);
    }
  }

  /** Returns the secrets, oldest first. */
  List<ByteString> getSecrets() {
    return secrets;
  }

  /** Runs listener after each replacement, on any thread. */
  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /** Answers BEGIN_KEY_EXCHANGE or REPLACE_SECRETS on another thread, because they may block. */
  void handleRequest(Exchange exchange) {
    Thread.startVirtualThread(() -> {
      try {
        if (exchange.getRequest().type() == Frame.Type.BEGIN_KEY_EXCHANGE) {
          exchange.sendResponse(Frame.Type.OK, 0, 0, beginExchange());
        } else {
          exchange.sendStatus(
              replaceSecrets(exchange.getPayload()) ? Frame.Type.OK : Frame.Type.STALE_EPOCH);
        }
      } catch (IOException | RuntimeException e) {
        LOG.error("Cannot replace the secrets in {}: {}", file, e.toString());
        exchange.sendStatus(Frame.Type.STORAGE_ERROR);
      }
    });
  }

  private synchronized byte[] beginExchange() {
    lastExchange = new SecretExchange();
    return lastExchange.getPublicKey();
  }

  /** Returns false unless payload is the first for the last exchange. */
  private synchronized boolean replaceSecrets(byte[] payload) throws IOException {
    Optional<List<ByteString>> opened =
        Optional.ofNullable(lastExchange).flatMap(exchange -> exchange.openSecrets(payload));
    if (opened.isEmpty()) {
      return false;
    }
    lastExchange = null;
    String text =
        opened.get().stream()
            .map(secret -> HexFormat.of().formatHex(secret.toByteArray()) + "\n")
            .collect(Collectors.joining());
    DurableFiles.createDirectories(Objects.requireNonNull(file.getParent()));
    DurableFiles.writeFile(file, text.getBytes(UTF_8));
    secrets = opened.get();
    listeners.forEach(Runnable::run);
    return true;
  }
}
