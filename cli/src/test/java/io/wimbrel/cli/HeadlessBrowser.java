package io.wimbrel.cli;

import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import tools.jackson.databind.JsonNode;

/** Drives one page of headless Chromium through the DevTools protocol, over pipes. */
final class HeadlessBrowser implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Process process;
  private final Scanner messages;
  private final Map<String, Object> envelope = new HashMap<>();
  private int lastRequestId;

  HeadlessBrowser(Path profileDirectory, URI page) throws IOException {
    // Chromium reads requests from descriptor 3 and writes responses to descriptor 4.
    var command =
        new ArrayList<>(
            List.of(
                "sh",
                "-c",
                "exec \"$0\" \"$@\" 3<&0 4>&1 </dev/null >/dev/null 2>&1",
                "chromium",
                "--headless",
                "--remote-debugging-pipe",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--ignore-certificate-errors",
                "--user-data-dir=" + profileDirectory));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    process = new ProcessBuilder(command).start();
    messages = new Scanner(process.getInputStream(), StandardCharsets.UTF_8).useDelimiter("\0");
    JsonNode target = sendRequest("Target.createTarget", Map.of("url", page));
    JsonNode session =
        sendRequest(
            "Target.attachToTarget", Map.of("targetId", target.get("targetId"), "flatten", true));
    envelope.put("sessionId", session.get("sessionId"));
    waitForLoad();
  }

  void reloadPage() {
    evaluateScript("window.isReloading = true; location.reload()");
    waitForLoad();
  }

  private void waitForLoad() {
    waitForCondition(
        "location.protocol.startsWith('http') && document.readyState === 'complete' && !window.isReloading");
  }

  void waitForCondition(String expression) {
    Waits.waitUntil(expression, TIMEOUT, () -> evaluateScript(expression).equals("true"));
  }

  /** Returns the value of a JavaScript expression as text, or "" if it has none. */
  String evaluateScript(String expression) {
    return sendRequest("Runtime.evaluate", Map.of("expression", expression))
        .at("/result/value")
        .asString("");
  }

  void submitInput(String selector, String value) {
    evaluateScript(
        "%1$s.value = %2$s; %1$s.form.requestSubmit()"
            .formatted(formatQuery(selector), Json.MAPPER.writeValueAsString(value)));
  }

  void clickElement(String selector) {
    evaluateScript(formatQuery(selector) + ".click()");
  }

  void waitForText(String selector, String text) {
    Waits.waitUntil(
        selector + " contains " + text,
        TIMEOUT,
        () -> evaluateScript(formatQuery(selector) + "?.textContent").contains(text));
  }

  /** Chromium exits when its request pipe closes. */
  @Override
  public void close() throws IOException {
    try (messages) {
      process.getOutputStream().close();
      Waits.waitUntil("Chromium exits", TIMEOUT, () -> !process.isAlive());
    } finally {
      process.destroyForcibly();
    }
  }

  private static String formatQuery(String selector) {
    return "document.querySelector(" + Json.MAPPER.writeValueAsString(selector) + ")";
  }

  private JsonNode sendRequest(String method, Map<String, Object> parameters) {
    envelope.putAll(Map.of("id", ++lastRequestId, "method", method, "params", parameters));
    try {
      process
          .outputWriter(StandardCharsets.UTF_8)
          .append(Json.MAPPER.writeValueAsString(envelope))
          .append('\0')
          .flush();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot send " + method + " to Chromium", e);
    }
    while (true) {
      JsonNode message = Json.MAPPER.readTree(messages.next());
      if (message.path("id").asInt(0) == lastRequestId) {
        return message.path("result");
      }
    }
  }
}
