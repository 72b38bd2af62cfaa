package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.ObjectAddress;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.gateway.http.XmlWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** DeleteObject and DeleteObjects. Deleting a key that does not exist succeeds. */
final class DeleteOperations {
  private static final int MAX_BATCH_KEYS = 1000;

  private record Batch(List<String> keys, boolean quiet) {}

  private DeleteOperations() {}

  static void deleteObject(Exchange exchange) {
    exchange.getBucket().deleteFiles(List.of(exchange.getKey()));
    exchange.response().setStatus(204);
  }

  static void deleteObjects(Exchange exchange) throws IOException {
    // The keys stay within the request's memory until the shard has answered.
    exchange.sendDocument(
        exchange.readDocument(
            "Delete",
            exchange.body().getChecksumAlgorithm(),
            DeleteOperations::parseBatch,
            batch -> deleteBatch(exchange, batch)));
  }

  /** Reserves the response first, so that SlowDown means that nothing has changed. */
  private static Exchange.ReservedDocument deleteBatch(Exchange exchange, Batch batch) {
    XmlWriter document = XmlWriter.startDocument("DeleteResult");
    List<String> allowedKeys = new ArrayList<>();
    for (String key : batch.keys()) {
      try {
        exchange.getBucket().getCaller().checkFullAccess(key);
      } catch (GatewayException e) {
        document
            .startElement("Error")
            .addElement("Key", key)
            .addElement("Code", e.getError().getCode())
            .addElement("Message", e.getMessage())
            .endElement();
        continue;
      }
      allowedKeys.add(key);
      if (!batch.quiet()) {
        document.startElement("Deleted").addElement("Key", key).endElement();
      }
    }
    Exchange.ReservedDocument response = exchange.reserveDocument(document.finishDocument());
    try {
      if (!allowedKeys.isEmpty()) {
        exchange.getBucket().deleteFiles(allowedKeys);
      }
      return response;
    } catch (RuntimeException e) {
      response.memory().close();
      throw e;
    }
  }

  private static Batch parseBatch(XmlElement root) {
    root.checkChildren(child -> Set.of("Object", "Quiet").contains(child.name()));
    List<XmlElement> objects = root.getChildren("Object");
    if (objects.isEmpty() || objects.size() > MAX_BATCH_KEYS) {
      throw S3Error.MALFORMED_XML.createException(
          "Delete must list from 1 to %d objects, but listed %d"
              .formatted(MAX_BATCH_KEYS, objects.size()));
    }
    return new Batch(
        objects.stream().map(DeleteOperations::parseKey).toList(),
        S3Request.parseBoolean("Quiet", root.findText("Quiet").orElse("").strip()));
  }

  private static String parseKey(XmlElement object) {
    object.checkChildren(field ->
        field.name().equals("Key")
            || (field.name().equals("VersionId") && field.text().equals("null")));
    String key = object.getText("Key");
    ObjectAddress.checkKeyLength(key);
    return key;
  }
}
