package io.wimbrel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Builds a response document. Control characters become character references, as in S3; the JDK's
 * stream writer emits them raw, and a parser would then read a key's CR as LF.
 */
public final class XmlWriter {
  static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private final StringBuilder text = new StringBuilder(DECLARATION);
  private final Deque<String> openElements = new ArrayDeque<>();

  private XmlWriter(String rootName, String attributes) {
    text.append('<').append(rootName).append(attributes).append('>');
    openElements.push(rootName);
  }

  public static XmlWriter startDocument(String rootName) {
    return new XmlWriter(rootName, " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
  }

  /** Returns whether XML 1.0 can represent text. */
  public static boolean isValidText(String text) {
    return text.chars()
        .allMatch(
            unit -> (unit >= ' ' && unit < 0xFFFE) || unit == '\t' || unit == '\n' || unit == '\r');
  }

  static XmlWriter startError() {
    return new XmlWriter("Error", "");
  }

  public XmlWriter startElement(String name) {
    text.append('<').append(name).append('>');
    openElements.push(name);
    return this;
  }

  public XmlWriter endElement() {
    text.append("</").append(openElements.pop()).append('>');
    return this;
  }

  /** Adds a text element, or nothing when value is null. */
  public XmlWriter addElement(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    startElement(name);
    String content = value.toString();
    for (int index = 0; index < content.length(); index++) {
      appendEscaped(content.charAt(index));
    }
    return endElement();
  }

  public XmlWriter addTime(String name, long epochMillis) {
    return addElement(name, TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis)));
  }

  /** Closes the open elements, and returns the document in UTF-8. */
  public byte[] finishDocument() {
    while (!openElements.isEmpty()) {
      endElement();
    }
    return text.toString().getBytes(UTF_8);
  }

  private void appendEscaped(char character) {
    switch (character) {
      case '&' -> text.append("&amp;");
      case '<' -> text.append("&lt;");
      case '>' -> text.append("&gt;");
      default -> {
        if (Character.isISOControl(character)) {
          text.append("&#").append((int) character).append(';');
        } else {
          text.append(character);
        }
      }
    }
  }
}
