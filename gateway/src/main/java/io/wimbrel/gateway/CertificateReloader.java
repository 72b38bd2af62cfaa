package io.wimbrel.gateway;

import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the operator's certificate files. It compares their content, because renewal tools
 * replace symbolic links or whole directories, for which a file watch reports nothing.
 */
final class CertificateReloader {
  static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReloader.class);

  private final Path certificateFile;
  private final Path keyFile;
  private volatile PemCertificate current;
  private String lastError = "";

  CertificateReloader(Path certificateFile, Path keyFile) {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    current = PemCertificate.readFiles(certificateFile, keyFile);
  }

  SSLContext getSslContext() {
    return current.sslContext();
  }

  Instant getExpiry() {
    return current.chain().getFirst().getNotAfter().toInstant();
  }

  /** Gives server the files' certificate if it is new and valid. Only one thread may call this. */
  void reloadCertificate(GatewayServer server) {
    try {
      PemCertificate next = PemCertificate.readFiles(certificateFile, keyFile);
      if (!next.chain().equals(current.chain())) {
        next.chain().getFirst().checkValidity();
        server.replaceSslContext(next.sslContext());
        current = next;
        LOGGER.info("Loaded a new S3 certificate, which expires at {}", getExpiry());
      }
      lastError = "";
    } catch (IllegalArgumentException | CertificateException e) {
      if (!lastError.equals(e.toString())) {
        lastError = e.toString();
        LOGGER.warn("Keeping the S3 certificate that expires at {}: {}", getExpiry(), lastError);
      }
    }
  }
}
