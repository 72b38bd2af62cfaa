package io.wimbrel.testkit.util;

import io.wimbrel.admin.http.AdminHandler;
import tools.jackson.databind.JsonNode;

/** Renders HTML pages that embed the chart library and their data, and so need no network. */
public final class ChartPage {
  private static final String CHART_LIBRARY = "/" + AdminHandler.CHART_LIBRARY;

  private ChartPage() {}

  public static String renderPage(String templateResource, JsonNode report) {
    // Escaping "<" keeps names and error messages from closing the script element.
    return Resources.readText(templateResource)
        .replace("/*CHART_STYLE*/", Resources.readText(CHART_LIBRARY + "uPlot.min.css"))
        .replace("/*CHART_SCRIPT*/", Resources.readText(CHART_LIBRARY + "uPlot.iife.min.js"))
        .replace("/*REPORT*/", report.toString().replace("<", "\\u003c"));
  }
}
