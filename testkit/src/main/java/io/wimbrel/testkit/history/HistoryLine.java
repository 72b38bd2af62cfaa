package io.wimbrel.testkit.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;

/** One parsed line of history.jsonl. Parsing needs no other line, so it can run on any thread. */
sealed interface HistoryLine {
  record Header(long formatVersion) implements HistoryLine {}

  record Event(HistoryEvent event) implements HistoryLine {}

  /** An event of a process that the filter rejected. Its message was not parsed. */
  record SkippedEvent() implements HistoryLine {}

  record Trailer(long eventCount) implements HistoryLine {}

  record Malformed(String reason) implements HistoryLine {}

  static List<HistoryLine> parseLines(byte[] block, Predicate<String> processFilter) {
    var lines = new ArrayList<HistoryLine>();
    int start = 0;
    while (start < block.length) {
      int end = findLineEnd(block, start);
      try (JsonParser parser =
          MessageJson.FACTORY.createParser(ObjectReadContext.empty(), block, start, end - start)) {
        lines.add(parseLine(parser, processFilter));
      } catch (JacksonException | IllegalArgumentException e) {
        lines.add(new Malformed(String.valueOf(e.getMessage())));
      }
      start = end + 1;
    }
    return lines;
  }

  private static int findLineEnd(byte[] block, int start) {
    for (int index = start; index < block.length; index++) {
      if (block[index] == '\n') {
        return index;
      }
    }
    return block.length;
  }

  private static HistoryLine parseLine(JsonParser parser, Predicate<String> processFilter) {
    long timeNanos = 0;
    String process = "";
    int incarnation = 0;
    long sequence = 0;
    HistoryLine line = new Malformed("a line must hold format_version, an event or event_count");
    parser.nextToken();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "time_ns" -> timeNanos = parser.getLongValue();
        case "process" -> process = parser.getString();
        case "incarnation" -> incarnation = parser.getIntValue();
        case "sequence" -> sequence = parser.getLongValue();
        case "format_version" -> line = new Header(parser.getLongValue());
        case "event_count" -> line = new Trailer(parser.getLongValue());
        default -> {
          if (!processFilter.test(process)) {
            return new SkippedEvent();
          }
          var message =
              MessageJson.readMessage(parser, EventTypes.getPrototype(name).newBuilderForType());
          line = new Event(new HistoryEvent(timeNanos, process, incarnation, sequence, message));
        }
      }
    }
    return parser.nextToken() == null ? line : new Malformed("a line must hold one JSON object");
  }
}
