package io.wimbrel.admin.query;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** The sections of docs/runbook, which the build copies to the class path. */
final class Runbook {
  private static final Pattern SECTION =
      Pattern.compile("^## `?(\\w+)`?\\n(.*?)(?=^## |\\z)", Pattern.MULTILINE | Pattern.DOTALL);
  private static final Map<String, String> SECTIONS = loadSections();

  private Runbook() {}

  static String getSection(String alertName) {
    return SECTIONS.getOrDefault(alertName, "");
  }

  private static Map<String, String> loadSections() {
    Map<String, String> sections = new HashMap<>();
    try {
      for (ClassPath.ResourceInfo page :
          ClassPath.from(Runbook.class.getClassLoader()).getResources()) {
        if (page.getResourceName().startsWith("runbook/")) {
          SECTION
              .matcher(page.asCharSource(StandardCharsets.UTF_8).read())
              .results()
              .forEach(match -> sections.put(match.group(1), match.group(2).strip()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the runbook", e);
    }
    return sections;
  }
}
