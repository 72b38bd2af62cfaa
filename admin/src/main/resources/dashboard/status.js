// Shows the headline, the key figures and the alerts, and how old they are.

import { fetchResult } from "./api.js";
import { drawHistogram } from "./charts.js";
import { createBadge, createElement, createFigures, getElement, refreshPanel } from "./elements.js";
import { formatBytes, formatChunks, formatCount, formatDuration, formatIdentifier, formatTime } from "./format.js";
import { renderHostFilters } from "./hosts.js";

const STALE_STATUS_MS = 12_000;

let latestStatus;
let statusTime;
let statusError = "";

// Keeps the code spans and list items of a runbook section, and drops its other Markdown syntax.
function createRunbookText(markdown) {
  const text = markdown.replace(/\[([^\]]*)\]\([^)]*\)/g, "$1").replaceAll("**", "").replace(/(?<!\n)\n(?![\n-]|\d\.)/g, " ");
  return createElement("p", {}, ...text.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", {}, part) : part)));
}

function createAlertList(alerts) {
  const openNames = [...document.querySelectorAll("#alerts details[open]")].map((details) => details.title);
  const createDetails = ([first, ...others]) =>
    createElement(
      "details",
      { title: first.name, open: openNames.includes(first.name) },
      createElement("summary", {}, createElement("b", {}, first.name), `: ${first.message}`, others.length > 0 ? ` (and ${others.length} more)` : ""),
      createRunbookText(first.runbook),
      ...others.map((alert) => createElement("p", {}, alert.message)),
    );
  return alerts.length === 0 ? [createElement("p", {}, "None.")] : [...Map.groupBy(alerts, (alert) => alert.name).values()].map(createDetails);
}

function listFindings(status) {
  if (status.safety === "safe") return [["No chunk is at risk", "healthy"]];
  return [
    status.hosts_by_condition.unreachable > 0 && ["No host answers", "unsafe"],
    !status.health_known && [`Safety unknown: ${status.unknown_reasons.join("; ")}`],
    status.unavailable_chunks > 0 && [`${formatChunks(status.unavailable_chunks)} unavailable`, "unavailable"],
    status.unsafe_chunks > 0 && [`${formatChunks(status.unsafe_chunks)} at risk`, "unsafe"],
  ].filter(Boolean);
}

export function renderSummary() {
  const ageMs = Date.now() - statusTime;
  const stale = latestStatus !== undefined && (statusError !== "" || ageMs > STALE_STATUS_MS);
  let findings = [[`Safety unknown: ${statusError || "waiting for the metadata leader"}`]];
  if (stale) {
    findings = [[`Safety unknown: no status for ${formatDuration(ageMs / 1000)}, since ${formatTime(statusTime)}. ${statusError}`, "unsafe"]];
  } else if (latestStatus) {
    findings = listFindings(latestStatus);
  }
  document.querySelector("main").classList.toggle("stale", stale);
  refreshPanel("summary", findings, () => findings.flatMap((finding) => [" ", createBadge(...finding)]));
}

export function reportStatusError(error) {
  statusError = error.message;
}

function formatTimeToSafety(status) {
  if (status.safety_unreachable) return "never, at this churn";
  if (status.estimated_time_to_safety_s !== null) return formatDuration(status.estimated_time_to_safety_s) + (status.unavailable_chunks > 0 ? ", except unavailable data" : "");
  return status.safety === "unavailable" && status.unsafe_chunks === 0 ? "data unavailable" : "unknown";
}

function formatRepairRate(status) {
  const limit = status.repair_limit_bytes_per_s;
  if (!status.repair_paused && status.repair_paused_above_health !== null) return `${formatCount(status.repairs_per_s)}, paused above health ${status.repair_paused_above_health}`;
  return status.repair_paused ? "paused" : formatCount(status.repairs_per_s) + (limit > 0 ? `, limited to ${formatBytes(limit)}/s` : "");
}

function describeSpread({ provider_cap, levels, misplaced_chunks, concentrated_chunks, recounting }) {
  if (recounting) return ["Recounting misplaced chunks after a change of failure domains."];
  const waitingCount = concentrated_chunks - misplaced_chunks;
  return [
    `Pieces of a chunk per provider: at most ${provider_cap}. `,
    ...levels.filter((level) => level.name !== "provider" && level.domains > 1).map((level) => `Per ${level.name}, of which there are ${level.domains}: at most ${level.cap}. `),
    misplaced_chunks > 0 ? createBadge(`${formatChunks(misplaced_chunks)} misplaced, to be moved`, "degraded") : "No chunk is misplaced.",
    waitingCount > 0 ? ` ${formatChunks(waitingCount)} cannot meet max_pieces_per_provider until more providers accept pieces.` : "",
  ];
}

export async function refreshStatus() {
  const status = await fetchResult("status");
  [latestStatus, statusTime, statusError] = [status, Date.now(), ""];
  const figures = {
    "Worst health": status.health_known ? (status.worst_health ?? "no data") : "unknown",
    "Time to safety": formatTimeToSafety(status),
    "Chunks to repair": formatCount(status.degraded_chunks),
    "Repairs per second": formatRepairRate(status),
    "Pieces lost / rebuilt per second": `${formatCount(status.pieces_lost_per_s)} / ${formatCount(status.pieces_rebuilt_per_s)}`,
    "Repair load": status.repair_load?.toFixed(2) ?? "unknown",
    Bottleneck: formatIdentifier(status.repair_bottleneck),
    "Queued / started": `${formatCount(status.queued_chunks)} / ${formatCount(status.started_chunks)}`,
    "Hosts online / offline": `${formatCount(status.hosts_online)} / ${formatCount(status.hosts_offline)}`,
    ...(status.hosts_by_condition.unreachable > 0 && { "Hosts unreachable": formatCount(status.hosts_by_condition.unreachable) }),
    ...(status.spread.misplaced_chunks > 0 && { "Misplaced chunks": formatCount(status.spread.misplaced_chunks) }),
    Workers: formatCount(status.workers),
    Data: formatBytes(status.stored_bytes),
  };
  getElement("figures").replaceChildren(...createFigures(figures));
  renderSummary();
  drawHistogram(status.health_histogram);
  renderHostFilters(status.hosts_by_condition);
  refreshPanel("spread", status.spread, describeSpread);
  refreshPanel("alerts", status.alerts, createAlertList);
}
