// Computes what a failure would do. The result is not refreshed, so it shows its input and age.

import { fetchResult } from "./api.js";
import { createElement, getElement, refreshPanel, resetPanel } from "./elements.js";
import { escapeName, formatBytes, formatChunks, formatCount, formatDuration } from "./format.js";
import { createCertaintyWarning, createEntryTable, createHealthBadge } from "./health.js";

const STALE_IMPACT_MS = 30_000;

let impactTime;

export function renderImpactAge() {
  const ageMs = Date.now() - impactTime;
  getElement("impact-age").textContent = impactTime ? `Computed ${formatDuration(ageMs / 1000)} ago, and not updated since.` : "";
  getElement("impact").classList.toggle("stale", ageMs > STALE_IMPACT_MS);
}

function createImpact(impact, parameters) {
  return [
    createCertaintyWarning(impact),
    createElement(
      "p",
      {},
      `Losing ${impact.hosts} hosts (${escapeName(parameters.map((parameter) => parameter.join(" ")).join(", "))}) `,
      `leaves ${formatChunks(impact.unavailable_chunks)} unavailable, ${formatCount(impact.unsafe_chunks)} at risk `,
      `and ${formatCount(impact.degraded_chunks)} to repair, which transfers about ${formatBytes(impact.estimated_repair_bytes)}.`,
    ),
    createElement("p", {}, ...impact.health_histogram.flatMap((count, health) => (count > 0 ? createElement("span", { className: "count" }, createHealthBadge(health), ` ${formatChunks(count)}`) : []))),
    impact.worst_files.length > 0 ? createEntryTable(impact.worst_files) : createElement("p", {}, "No file loses a live piece."),
  ];
}

getElement("impact-form").onsubmit = (event) => {
  event.preventDefault();
  const hosts = getElement("impact-hosts").value.split(/[\s,;]+/).map((id) => ["host", id]);
  const domains = ["provider", "region", "subnet"].map((level) => [level, getElement(`impact-${level}`).value.trim()]);
  const parameters = [...hosts, ...domains].filter(([, value]) => value);
  impactTime = undefined;
  renderImpactAge();
  resetPanel("impact", "Computing…");
  refreshPanel("impact", fetchResult("impact", parameters), (impact) => {
    impactTime = Date.now();
    renderImpactAge();
    return createImpact(impact, parameters);
  });
};
