package io.wimbrel.admin.http;

import com.google.common.base.Splitter;
import io.grpc.Status;
import io.wimbrel.admin.control.AccessKeyControl;
import io.wimbrel.admin.control.SubscriberControl;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.config.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Maps a request below /api/v1/subscribers to a change or description of a subscriber. */
record ProvisioningRequest(ClusterAccess access, String method, String path, InputStream body) {
  private static final String ROOT = "/api/v1/subscribers";
  private static final int MAX_BODY_BYTES = 1 << 20;

  private record UpdateFields(SubscriberControl.@Nullable State state, @Nullable Long quotaBytes) {}

  /** GET of the root is the usage query. */
  static boolean isProvisioning(String method, String path) {
    return path.startsWith(ROOT + "/") || (path.equals(ROOT) && !method.equals("GET"));
  }

  Object runRequest() {
    List<String> segments = Splitter.on('/').splitToList(path.substring(ROOT.length()));
    String name = segments.size() > 1 ? segments.get(1) : "";
    String route =
        path.substring(ROOT.length())
            .replaceFirst("^/[^/]+", "/NAME")
            .replaceFirst("^(/NAME/keys/)[^/]+$", "$1ID");
    return switch (method + " subscribers" + route) {
      case "POST subscribers" -> createSubscribers(readBody());
      case "GET subscribers/NAME" -> SubscriberControl.describeSubscriber(access, name);
      case "PATCH subscribers/NAME" ->
          SubscriberControl.updateSubscriber(access, name, parseUpdate(readBody()));
      case "DELETE subscribers/NAME" -> {
        SubscriberControl.deleteSubscriber(access, name);
        yield Map.of();
      }
      case "POST subscribers/NAME/rotate-key" -> SubscriberControl.rotateKey(access, name);
      case "GET subscribers/NAME/keys" -> AccessKeyControl.listKeys(access, name);
      case "POST subscribers/NAME/keys" ->
          AccessKeyControl.createKey(
              access, name, convertObject(readBody(), AccessKeyControl.NewKey.class));
      case "DELETE subscribers/NAME/keys/ID" -> {
        AccessKeyControl.revokeKey(access, name, segments.getLast());
        yield Map.of();
      }
      default ->
          throw Status.NOT_FOUND
              .withDescription("unknown request " + method + " " + path)
              .asRuntimeException();
    };
  }

  private Object createSubscribers(JsonNode document) {
    Class<SubscriberControl.NewSubscriber> type = SubscriberControl.NewSubscriber.class;
    return document.isArray()
        ? SubscriberControl.createSubscribers(
            access, document.valueStream().map(entry -> convertObject(entry, type)).toList())
        : SubscriberControl.createSubscriber(access, convertObject(document, type));
  }

  /** An explicit null removes the quota. */
  private static SubscriberControl.Update parseUpdate(JsonNode document) {
    UpdateFields fields = convertObject(document, UpdateFields.class);
    return new SubscriberControl.Update(
        fields.state(), fields.quotaBytes(), document.path("quota_bytes").isNull());
  }

  private static <T> T convertObject(JsonNode document, Class<T> type) {
    if (!document.isObject()) {
      throw new IllegalArgumentException(
          "expected a JSON object, but found " + document.getNodeType());
    }
    return Json.convertValue(document, type);
  }

  private JsonNode readBody() {
    try {
      byte[] bytes = body.readNBytes(MAX_BODY_BYTES + 1);
      if (bytes.length > MAX_BODY_BYTES) {
        throw new IllegalArgumentException(
            "the body must have at most " + MAX_BODY_BYTES + " bytes");
      }
      return Json.MAPPER.readTree(bytes);
    } catch (JacksonException e) {
      throw new IllegalArgumentException("the body is not JSON: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the body: " + e.getMessage(), e);
    }
  }
}
