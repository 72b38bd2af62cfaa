// Shows recorded incidents and operator actions.

import { fetchResult } from "./api.js";
import { MAX_ROW_COUNT, createBadge, createElement, createLimitNote, createName, createTable, refreshPanel } from "./elements.js";
import { escapeName, formatBytes, formatCount, formatDuration, formatTime } from "./format.js";
import { createPathLink } from "./health.js";
import { createHostIdsLink } from "./hosts.js";

const MAX_SUMMARY_PROVIDER_COUNT = 2;

function createIncidentDetails(incident) {
  const id = `incident-${incident.id}`;
  const providers = Object.entries(incident.hosts_by_provider).map(([name, count]) => `${escapeName(name)} (${formatCount(count)})`);
  const omittedCount = providers.length - MAX_SUMMARY_PROVIDER_COUNT;
  return createElement(
    "details",
    { id, open: document.getElementById(id)?.open },
    createElement("summary", {}, providers.slice(0, MAX_SUMMARY_PROVIDER_COUNT).join(", ") || "None", omittedCount > 0 ? ` and ${omittedCount} more` : ""),
    createElement("p", {}, providers.slice(MAX_SUMMARY_PROVIDER_COUNT).join(", ")),
    createElement("p", {}, incident.unavailable_files.length > 0 ? "Sample of unavailable files:" : "No unavailable file is recorded."),
    ...incident.unavailable_files.map((path) => createElement("p", {}, createPathLink(path))),
    incident.health_was_unknown ? createElement("p", {}, "Health was unknown at times.") : "",
  );
}

function formatTimeToSafety({ id, time_to_safety_s, counted_from_incident }) {
  if (time_to_safety_s === null) return "not reached";
  return formatDuration(time_to_safety_s) + (counted_from_incident === id ? "" : ` from the start of incident ${counted_from_incident}`);
}

function createIncidentRow(incident) {
  const createPeak = (count, level) => (count > 0 ? createBadge(formatCount(count), level) : incident.all_hosts_were_unreachable ? "unknown" : "0");
  return [
    incident.id,
    formatTime(incident.started_at),
    incident.ended_at ? formatDuration((new Date(incident.ended_at) - new Date(incident.started_at)) / 1000) : createBadge("ongoing", "degraded"),
    createElement("span", {}, createHostIdsLink(incident.hosts, formatCount(incident.hosts.length)), " ", incident.all_hosts_were_unreachable ? createBadge("no host answered", "unsafe") : ""),
    createPeak(incident.peak_unsafe_chunks, "unsafe"),
    createPeak(incident.peak_unavailable_chunks, "unavailable"),
    formatTimeToSafety(incident),
    formatBytes(incident.repair_bytes),
    createIncidentDetails(incident),
  ];
}

export function refreshIncidents() {
  const header = ["Id", "Start", "Duration", "Hosts", "Peak at risk", "Peak unavailable", "Time to safety", "Repair traffic", "Providers"];
  return refreshPanel("incidents", fetchResult("incidents", { limit: MAX_ROW_COUNT }), (incidents) => [createTable(header, incidents.map(createIncidentRow)), createLimitNote(incidents.length)]);
}

export function refreshActions() {
  const createRow = (action) => [formatTime(action.time), createName(action.user), escapeName(action.command)];
  return refreshPanel("actions", fetchResult("actions", { limit: MAX_ROW_COUNT }), (actions) => [createTable(["Time", "User", "Command"], actions.map(createRow)), createLimitNote(actions.length)]);
}
