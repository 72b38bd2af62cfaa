package io.wimbrel.gateway.http;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** An element of a request document, without namespaces or attributes. */
public record XmlElement(String name, String text, List<XmlElement> children) {
  private static final int MAX_DEPTH = 8;

  /** Parses a document whose root must be rootName. Document type declarations are rejected. */
  public static XmlElement parseDocument(byte[] document, String rootName) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty("jdk.xml.maxElementDepth", MAX_DEPTH);
    // Without a DTD only predefined entities such as &amp; exist, and the body size bounds them.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(document));
      reader.nextTag();
      reader.require(XMLStreamConstants.START_ELEMENT, null, rootName);
      return readElement(reader);
    } catch (XMLStreamException e) {
      throw S3Error.MALFORMED_XML.createException(
          "body must be a " + rootName + " document: " + e.getMessage());
    }
  }

  private static XmlElement readElement(XMLStreamReader reader) throws XMLStreamException {
    String name = reader.getLocalName();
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

  /** Throws NotImplemented for a child that the operation would otherwise ignore. */
  public void checkChildren(Predicate<XmlElement> supported) {
    for (XmlElement child : children) {
      if (!supported.test(child)) {
        throw S3Error.NOT_IMPLEMENTED.createException(
            "element " + child.name + " is not supported in " + name);
      }
    }
  }

  public List<XmlElement> getChildren(String childName) {
    return children.stream().filter(child -> child.name.equals(childName)).toList();
  }

  public Optional<String> findText(String childName) {
    return getChildren(childName).stream().findFirst().map(XmlElement::text);
  }

  public String getText(String childName) {
    return findText(childName)
        .orElseThrow(
            () -> S3Error.MALFORMED_XML.createException(name + " must contain " + childName));
  }
}
