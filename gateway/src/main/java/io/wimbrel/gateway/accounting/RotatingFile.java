package io.wimbrel.gateway.accounting;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeAndTimeBasedRollingPolicy;
import ch.qos.logback.core.status.Status;
import ch.qos.logback.core.util.FileSize;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of lines that is compressed and replaced every UTC day and at a size limit. Each line
 * reaches the operating system before the call returns. Failures are logged and not thrown, so a
 * full disk stops no request.
 */
public final class RotatingFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RotatingFile.class);
  private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("256MB");
  private static final FileSize MAX_ARCHIVE_SIZE = FileSize.valueOf("10GB");
  private static final int RETAINED_DAYS = 90;

  private final ContextBase context = new ContextBase();
  private final RollingFileAppender<String> appender = new RollingFileAppender<>();

  public RotatingFile(Path file) {
    this(file, MAX_FILE_SIZE);
  }

  RotatingFile(Path file, FileSize maxFileSize) {
    // Logback's file name patterns have no escape character.
    if (file.toString().contains("%")) {
      throw new IllegalArgumentException(
          "the access log's path must not contain '%', but was " + file);
    }
    context.getStatusManager().add(RotatingFile::logProblem);
    var encoder = new LayoutWrappingEncoder<String>();
    encoder.setCharset(StandardCharsets.UTF_8);
    encoder.setLayout(
        new LayoutBase<>() {
          @Override
          public String doLayout(String line) {
            return line + "\n";
          }
        });
    appender.setContext(context);
    appender.setName(file.toString());
    appender.setFile(file.toString());
    appender.setEncoder(encoder);

    var policy = new SizeAndTimeBasedRollingPolicy<String>();
    policy.setContext(context);
    policy.setParent(appender);
    policy.setFileNamePattern(file + ".%d{yyyy-MM-dd, UTC}.%i.gz");
    policy.setMaxFileSize(maxFileSize);
    policy.setTotalSizeCap(MAX_ARCHIVE_SIZE);
    policy.setMaxHistory(RETAINED_DAYS);
    policy.start();
    appender.setRollingPolicy(policy);
    appender.start();
  }

  private static void logProblem(Status status) {
    if (status.getLevel() >= Status.WARN) {
      LOGGER.warn("Access log: {}", status.getMessage(), status.getThrowable());
    }
  }

  public void appendLine(String line) {
    appender.doAppend(line);
  }

  @Override
  public void close() {
    appender.stop();
    context.stop();
  }
}
