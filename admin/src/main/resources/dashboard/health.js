// Shows health values and the drill-down from buckets to chunks.

import { fetchResult } from "./api.js";
import { MAX_ROW_COUNT, createBadge, createElement, createLimitNote, createLink, createTable, getElement, refreshPanel } from "./elements.js";
import { formatCount } from "./format.js";
import { createHostIdsLink } from "./hosts.js";
import { getSelection, updateSelection } from "./selection.js";

let thresholds;

export async function loadThresholds() {
  thresholds ??= await fetchResult("thresholds");
}

export function classifyHealth(health) {
  if (health < thresholds.data_pieces) return "unavailable";
  if (health < thresholds.min_upload_pieces) return "unsafe";
  return health <= thresholds.repair_threshold ? "degraded" : "healthy";
}

export const createCertaintyWarning = (result) => (result.health_known ? "" : createElement("p", {}, createBadge(`Health is unknown: ${result.unknown_reasons.join("; ")}`)));
export const createHealthBadge = (health) => createBadge(health, classifyHealth(health));
export const createPathLink = (path, label = path) => createLink(label, () => browsePath(path));

export function createEntryTable(entries) {
  const table = createTable(["Health", "Path"], entries.map((entry) => [createHealthBadge(entry.health), createPathLink(entry.path)]));
  return createElement("div", {}, table, createLimitNote(entries.length));
}

function browsePath(path) {
  updateSelection({ view: "now", path });
  getElement("browser").scrollTop = 0;
  getElement("browser").scrollIntoView({ block: "nearest" });
}

async function fetchBrowsedPath() {
  const entry = await fetchResult("health", { path: getSelection().path, limit: MAX_ROW_COUNT });
  return { entry, explanation: entry.directory ? null : await fetchResult("explain", { path: entry.path }) };
}

function createChunkRow(chunk) {
  const missingIds = chunk.piece_hosts.filter((id) => id !== 0 && !chunk.hosts.includes(id));
  return [createHealthBadge(chunk.health), formatCount(chunk.offset), createHostIdsLink(chunk.hosts, `${chunk.hosts.length} hosts`), createHostIdsLink(missingIds, missingIds.join(", "))];
}

export function refreshBrowser() {
  const createRootLink = () => createPathLink("", "All buckets");
  const createChildren = ({ entry, explanation }) => {
    const segments = entry.path.match(/[^/]*\/|[^/]+$/g) ?? [];
    const links = segments.map((segment, index) => createPathLink(segments.slice(0, index + 1).join(""), segment));
    const badge = entry.health_known ? createHealthBadge(entry.health) : createBadge(`unknown (recorded: ${entry.health})`);
    const heading = createElement("p", {}, badge, " ", createRootLink(), " › ", ...links);
    if (!explanation) return [heading, createEntryTable(entry.children)];
    const reason = createElement("p", {}, createElement("b", {}, explanation.state.replace("_", " ")), `: ${explanation.reason}`);
    const rows = entry.chunks.toSorted((first, second) => first.health - second.health).map(createChunkRow);
    const table = createTable(["Health", "Offset", "Live pieces", "Hosts of missing pieces"], rows);
    return [heading, reason, table, createLimitNote(entry.chunks.length)];
  };
  return refreshPanel("browser", fetchBrowsedPath(), createChildren, createRootLink);
}

export function refreshFiles() {
  const pendingFiles = fetchResult("files", { max_health: thresholds.repair_threshold, limit: MAX_ROW_COUNT });
  return refreshPanel("files", pendingFiles, (files) => [createEntryTable(files)]);
}

getElement("path-form").onsubmit = (event) => {
  event.preventDefault();
  browsePath(getElement("path").value);
};
