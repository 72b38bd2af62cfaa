package io.wimbrel.gateway.http;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.util.StreamReaderDelegate;

/**
 * An element of a request document, without namespaces or attributes. It has either text or
 * children, and its accessors reject whatever the caller would otherwise ignore.
 */
public final class XmlElement {
  private static final int MAX_DEPTH = 8;
  private static final int MAX_ATTRIBUTES_PER_ELEMENT = 32;

  /** Exceeds 10,000 parts with every checksum. Attributes and the like count as nodes too. */
  private static final int MAX_NODES = 120_000;

  private static final int MIN_NODE_BYTES = "<a/>".length();

  /** Covers an element and the parser's entry for a name that occurs once. */
  private static final int MEMORY_BYTES_PER_NODE = 256;

  /** Covers the document, and its text in the parser's buffers and as strings. */
  private static final int MEMORY_BYTES_PER_BYTE = 8;

  private final String name;
  private final String text;
  private final List<XmlElement> children;

  private XmlElement(String name, String text, List<XmlElement> children) {
    this.name = name;
    this.text = text;
    this.children = children;
  }

  /** Returns the most memory that a document of documentBytes takes while it is parsed. */
  public static long estimateMemoryBytes(long documentBytes) {
    return documentBytes * MEMORY_BYTES_PER_BYTE
        + Math.min(documentBytes / MIN_NODE_BYTES, MAX_NODES) * MEMORY_BYTES_PER_NODE;
  }

  /** Parses a document whose root must be rootName. Document type declarations are rejected. */
  public static XmlElement parseDocument(byte[] document, String rootName) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty("jdk.xml.maxElementDepth", MAX_DEPTH);
    // Namespace declarations take quadratic time, and count toward the limit only as attributes.
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
    factory.setProperty("jdk.xml.elementAttributeLimit", MAX_ATTRIBUTES_PER_ELEMENT);
    // Without a DTD only predefined entities such as &amp; exist, and the body size bounds them.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    try {
      var reader =
          new BoundedReader(factory.createXMLStreamReader(new ByteArrayInputStream(document)));
      int event = reader.next();
      while (event == XMLStreamConstants.COMMENT
          || event == XMLStreamConstants.PROCESSING_INSTRUCTION) {
        event = reader.next();
      }
      reader.require(XMLStreamConstants.START_ELEMENT, null, null);
      XmlElement root = readElement(reader);
      if (!root.name.equals(rootName)) {
        throw new XMLStreamException("its root is " + root.name);
      }
      // The parser rejects content after the root element only when it reads it.
      while (reader.hasNext()) {
        reader.next();
      }
      return root;
    } catch (XMLStreamException e) {
      throw S3Error.MALFORMED_XML.createException(
          "body must be a " + rootName + " document: " + e.getMessage());
    }
  }

  private static final class BoundedReader extends StreamReaderDelegate {
    private int nodeCount;

    BoundedReader(XMLStreamReader reader) {
      super(reader);
    }

    @Override
    public int next() throws XMLStreamException {
      int event = super.next();
      if (event == START_ELEMENT) {
        nodeCount += 1 + getAttributeCount();
      } else if (event == PROCESSING_INSTRUCTION) {
        nodeCount++;
      }
      if (nodeCount > MAX_NODES) {
        throw new XMLStreamException("it has more than " + MAX_NODES + " elements and attributes");
      }
      return event;
    }
  }

  private static XmlElement readElement(XMLStreamReader reader) throws XMLStreamException {
    String qualifiedName = reader.getLocalName();
    String name = qualifiedName.substring(qualifiedName.indexOf(':') + 1);
    StringBuilder text = new StringBuilder();
    List<XmlElement> children = new ArrayList<>();
    while (reader.next() != XMLStreamConstants.END_ELEMENT) {
      if (reader.isStartElement()) {
        children.add(readElement(reader));
      } else if (reader.isCharacters()) {
        text.append(reader.getText());
      }
    }
    return new XmlElement(name, text.toString(), List.copyOf(children));
  }

  public String name() {
    return name;
  }

  /** Throws NotImplemented if this element has a child. */
  public String text() {
    if (!children.isEmpty()) {
      throw createUnsupportedException(children.getFirst());
    }
    return text;
  }

  /** Throws MalformedXML if this element has text other than whitespace. */
  public List<XmlElement> children() {
    if (!text.isBlank()) {
      throw S3Error.MALFORMED_XML.createException(
          name + " must contain only elements, but had text");
    }
    return children;
  }

  /** Throws NotImplemented for a child that the operation would otherwise ignore. */
  public void checkChildren(Predicate<XmlElement> supported) {
    for (XmlElement child : children()) {
      if (!supported.test(child)) {
        throw createUnsupportedException(child);
      }
    }
  }

  /** As {@link #checkChildren}. Returns this element. */
  public XmlElement checkChildNames(String... supportedNames) {
    checkChildren(child -> List.of(supportedNames).contains(child.name));
    return this;
  }

  private GatewayException createUnsupportedException(XmlElement child) {
    return S3Error.NOT_IMPLEMENTED.createException(
        "element " + child.name + " is not supported in " + name);
  }

  public List<XmlElement> getChildren(String childName) {
    return children().stream().filter(child -> child.name.equals(childName)).toList();
  }

  /** Throws MalformedXML if childName is repeated. */
  public Optional<XmlElement> findChild(String childName) {
    List<XmlElement> matches = getChildren(childName);
    if (matches.size() > 1) {
      throw S3Error.MALFORMED_XML.createException(
          "%s must contain at most one %s, but had %d".formatted(name, childName, matches.size()));
    }
    return matches.stream().findFirst();
  }

  public Optional<String> findText(String childName) {
    return findChild(childName).map(XmlElement::text);
  }

  /** Returns the choice that the child's text names, or throws MalformedXML. */
  public <T> T getChoice(String childName, Map<String, T> choices) {
    String childText = getText(childName);
    T choice = choices.get(childText.strip());
    if (choice == null) {
      throw S3Error.MALFORMED_XML.createException(
          "%s must be one of %s, but was '%.64s'"
              .formatted(childName, choices.keySet(), childText));
    }
    return choice;
  }

  public String getText(String childName) {
    return findText(childName)
        .orElseThrow(
            () -> S3Error.MALFORMED_XML.createException(name + " must contain " + childName));
  }
}
