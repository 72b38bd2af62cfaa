package io.wimbrel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import java.io.StringWriter;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;

/** Builds a response document in memory. */
public final class XmlWriter {
  static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private interface WriteAction {
    void writeXml() throws XMLStreamException;
  }

  private final StringWriter text = new StringWriter().append(DECLARATION);
  private final XMLStreamWriter writer;

  private XmlWriter() {
    try {
      writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
    } catch (XMLStreamException e) {
      throw new IllegalStateException("cannot create an XML writer", e);
    }
  }

  public static XmlWriter startDocument(String rootName) {
    XmlWriter document = new XmlWriter().startElement(rootName);
    return document.runAction(
        () -> document.writer.writeDefaultNamespace("http://s3.amazonaws.com/doc/2006-03-01/"));
  }

  /** Returns whether XML 1.0 can represent text. */
  public static boolean isValidText(String text) {
    return text.chars()
        .allMatch(
            unit -> (unit >= ' ' && unit < 0xFFFE) || unit == '\t' || unit == '\n' || unit == '\r');
  }

  static XmlWriter startError() {
    return new XmlWriter().startElement("Error");
  }

  public XmlWriter startElement(String name) {
    return runAction(() -> writer.writeStartElement(name));
  }

  public XmlWriter endElement() {
    return runAction(writer::writeEndElement);
  }

  /** Adds a text element, or nothing when value is null. */
  public XmlWriter addElement(String name, @Nullable Object value) {
    if (value == null) {
      return this;
    }
    return startElement(name).runAction(() -> writeText(value.toString())).endElement();
  }

  /** Adds nothing when value is 0. */
  public XmlWriter addPositive(String name, int value) {
    return addElement(name, value == 0 ? null : value);
  }

  /** Returns an upper bound for the escaped size of text. */
  public static int estimateTextBytes(String text) {
    return text.chars()
        .map(unit -> unit >= ' ' && unit < 0x7f && "<>&".indexOf(unit) < 0 ? 1 : "&#159;".length())
        .sum();
  }

  /** Returns the size of the document so far. */
  public int countBytes() {
    runAction(writer::flush);
    return Utf8.encodedLength(text.getBuffer());
  }

  public XmlWriter addTime(String name, long epochMillis) {
    return addElement(name, TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis)));
  }

  /** Closes the open elements, and returns the document in UTF-8. */
  public byte[] finishDocument() {
    runAction(writer::writeEndDocument).runAction(writer::flush);
    return text.toString().getBytes(UTF_8);
  }

  /**
   * Control characters become character references, as in S3. The JDK's writer would emit them raw,
   * and a parser would then read a key's CR as LF.
   */
  private void writeText(String content) throws XMLStreamException {
    int start = 0;
    for (int index = 0; index < content.length(); index++) {
      if (Character.isISOControl(content.charAt(index))) {
        writer.writeCharacters(content.substring(start, index));
        writer.writeEntityRef("#" + (int) content.charAt(index));
        start = index + 1;
      }
    }
    writer.writeCharacters(content.substring(start));
  }

  private XmlWriter runAction(WriteAction action) {
    try {
      action.writeXml();
      return this;
    } catch (XMLStreamException e) {
      throw new IllegalStateException("cannot write the XML response", e);
    }
  }
}
