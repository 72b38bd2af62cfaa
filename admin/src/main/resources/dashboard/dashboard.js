"use strict";

// Names come from subscribers and hosts, so they enter the page only as text nodes.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 130_000;
const STALE_STATUS_MS = 12_000;
const MAX_SAMPLE_COUNT = 900;
const MAX_ROW_COUNT = 100;
const CHART_HEIGHT = 210;
const COLORS = { unavailable: "#6b1d8a", unsafe: "#c62828", degraded: "#b26a00", healthy: "#2e7d46" };
const LEVEL_LABELS = { unsafe: "at risk", degraded: "to repair" };
const CONDITIONS = ["offline", "slow", "full", "failing_audits", "quarantined", "draining"];
const ATTENTION_FILTER = CONDITIONS.map((name) => `condition=${name}`).join("&");

const samples = [[], [], []];
const renderedResults = new Map();
const latestRequests = new Map();
let thresholds;
let charts;
let statusTime;
let browsedPath = "";
let hostFilter = ATTENTION_FILTER;

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");
const formatChunks = (count) => `${formatCount(count)} ${count === 1 ? "chunk" : "chunks"}`;

function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(Math.min(1, exponent))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

// Control characters are invisible, and bidirectional ones would reorder the displayed name.
const escapeName = (name) => name.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createTable(header, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return rows.length === 0
    ? createElement("p", {}, "None.")
    : createElement("table", {}, createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

function classifyHealth(health) {
  if (health < thresholds.data_pieces) return "unavailable";
  if (health < thresholds.min_upload_pieces) return "unsafe";
  return health <= thresholds.repair_threshold ? "degraded" : "healthy";
}

function createBadge(text, level = classifyHealth(text)) {
  const badge = createElement("span", { className: "badge" }, text);
  badge.style.background = COLORS[level];
  return badge;
}

const createName = (name) => createElement("bdi", { title: name }, escapeName(name));
const abbreviateName = (name) => name.replace(/^(.{60}).{2,}(.{60})$/su, "$1…$2");
const createLink = (label, onclick) => createElement("button", { className: "link", title: label, onclick }, abbreviateName(escapeName(label)));
const createPathLink = (path, label = path) => createLink(label, () => browsePath(path));
const createLimitNote = (rowCount) => (rowCount < MAX_ROW_COUNT ? "" : createElement("p", {}, `Only the first ${MAX_ROW_COUNT} are shown.`));

function createHostLink(label, filter) {
  return createLink(label, () => {
    hostFilter = filter;
    refreshHosts().then(() => getElement("hosts").scrollIntoView({ block: "nearest" }));
  });
}

function createEntryTable(entries) {
  const table = createTable(["Health", "Path"], entries.map((entry) => [createBadge(entry.health), createPathLink(entry.path)]));
  return createElement("div", {}, table, createLimitNote(entries.length));
}

function showLogin(message) {
  sessionStorage.removeItem("token");
  statusTime = undefined;
  getElement("login").hidden = false;
  document.querySelector("main").hidden = true;
  getElement("summary").replaceChildren(message);
}

async function fetchResult(name, parameters = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/v1/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${encodeURIComponent(token)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => Promise.reject(new Error("The admin API does not answer")));
  if (response.status === 401 && token === sessionStorage.getItem("token")) showLogin(createBadge("The token is not valid", "unsafe"));
  const result = await response.json();
  if (!response.ok) throw new Error(result.error);
  return result;
}

// An unchanged result is not rendered again, which preserves focus, selection and open details.
async function refreshPanel(id, pendingResult, createChildren, createErrorLink = () => "") {
  latestRequests.set(id, pendingResult);
  const result = await Promise.resolve(pendingResult).catch((error) => ({ error: error.message }));
  const serialized = JSON.stringify(result);
  if (latestRequests.get(id) === pendingResult && renderedResults.get(id) !== serialized) {
    renderedResults.set(id, serialized);
    const children = result.error ? [createElement("p", { className: "error" }, escapeName(result.error)), createErrorLink()] : createChildren(result);
    getElement(id).replaceChildren(...children);
  }
}

async function fetchBrowsedPath() {
  const entry = await fetchResult("health", { path: browsedPath, limit: MAX_ROW_COUNT });
  return { entry, explanation: entry.directory ? null : await fetchResult("explain", { path: entry.path }) };
}

async function browsePath(path) {
  browsedPath = path;
  await refreshBrowser();
  getElement("browser").scrollTop = 0;
  getElement("browser").scrollIntoView({ block: "nearest" });
}

function createChunkRow(chunk) {
  const createHostsLink = (ids, label) => (ids.length === 0 ? "" : createHostLink(label, ids.map((id) => `host=${id}`).join("&")));
  const missingIds = chunk.piece_hosts.filter((id) => id !== 0 && !chunk.hosts.includes(id));
  return [createBadge(chunk.health), formatCount(chunk.offset), createHostsLink(chunk.hosts, `${chunk.hosts.length} hosts`), createHostsLink(missingIds, missingIds.join(", "))];
}

function refreshBrowser() {
  const createRootLink = () => createPathLink("", "All subscribers");
  const createChildren = ({ entry, explanation }) => {
    const segments = entry.path.match(/[^/]*\/|[^/]+$/g) ?? [];
    const links = segments.map((segment, index) => createPathLink(segments.slice(0, index + 1).join(""), segment));
    const heading = createElement("p", {}, createBadge(entry.health), " ", createRootLink(), " › ", ...links);
    if (!explanation) return [heading, createEntryTable(entry.children)];
    const reason = createElement("p", {}, createElement("b", {}, explanation.state.replace("_", " ")), `: ${explanation.reason}`);
    const rows = entry.chunks.toSorted((first, second) => first.health - second.health).map(createChunkRow);
    const table = createTable(["Health", "Offset", "Live pieces", "Hosts of missing pieces"], rows);
    return [heading, reason, table, createLimitNote(entry.chunks.length)];
  };
  return refreshPanel("browser", fetchBrowsedPath(), createChildren, createRootLink);
}

function refreshFiles() {
  const pendingFiles = fetchResult(getElement("file-filter").value, { max_health: thresholds.repair_threshold, limit: MAX_ROW_COUNT });
  return refreshPanel("files", pendingFiles, (files) => [createEntryTable(files)]);
}

function refreshHosts() {
  const createRow = (host) => [host.id, createName(host.address), createName(host.provider), formatBytes(host.free_bytes), `${host.latency_ms} ms`, host.conditions.join(", ")];
  return refreshPanel("hosts", fetchResult("hosts", hostFilter), (hosts) => [
    createTable(["Id", "Address", "Provider", "Free", "Latency", "Conditions"], hosts.slice(0, MAX_ROW_COUNT).map(createRow)),
    createLimitNote(hosts.length),
  ]);
}

function createHostFilters({ counts, selectedFilter }) {
  const filters = CONDITIONS.filter((name) => counts[name] > 0).map((name) => [`${formatCount(counts[name])} ${name.replace("_", " ")}`, `condition=${name}`]);
  return [["All that need attention", ATTENTION_FILTER], ...filters].map(([label, filter]) =>
    Object.assign(createHostLink(label, filter), { ariaPressed: filter === selectedFilter }),
  );
}

function refreshProviders() {
  const createRow = (provider) => {
    const createCountLink = (count, filter) => (count === 0 ? "0" : createHostLink(formatCount(count), { provider: provider.name, ...filter }));
    const counts = CONDITIONS.slice(0, 4).map((condition) => createCountLink(provider.hosts_by_condition[condition], { condition }));
    return [createName(provider.name), createCountLink(provider.hosts), ...counts, formatBytes(provider.online_free_bytes)];
  };
  return refreshPanel("providers", fetchResult("providers"), (providers) => [
    createTable(["Provider", "Hosts", "Offline", "Slow", "Full", "Failing audits", "Free online"], providers.slice(0, MAX_ROW_COUNT).map(createRow)),
    createLimitNote(providers.length),
  ]);
}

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

function createSummary(status) {
  const findings = [
    status.unavailable_chunks > 0 && createBadge(`${formatChunks(status.unavailable_chunks)} unavailable`, "unavailable"),
    status.unsafe_chunks > 0 && createBadge(`${formatChunks(status.unsafe_chunks)} at risk`, "unsafe"),
    !status.health_known && createBadge(`Safety unknown: ${status.unknown_reasons.join("; ")}`, "degraded"),
  ].filter(Boolean);
  return findings.length === 0 ? [createBadge("No chunk is at risk", "healthy")] : findings.flatMap((badge) => [" ", badge]);
}

function createChart(id, options) {
  const container = getElement(id);
  const getSize = () => ({ width: container.clientWidth, height: CHART_HEIGHT });
  const chart = new uPlot({ ...getSize(), axes: [{}, { size: 80 }], ...options }, null, container);
  addEventListener("resize", () => chart.setSize(getSize()));
  return chart;
}

function createCharts() {
  const listPowersOfTen = (maximum) => Array.from({ length: Math.log10(maximum) + 1 }, (_, exponent) => 10 ** exponent);
  const bars = Object.entries(COLORS).map(([level, fill]) => ({ label: LEVEL_LABELS[level] ?? level, fill, width: 0, paths: uPlot.paths.bars({ size: [0.8] }), points: { show: false } }));
  return {
    histogram: createChart("histogram", {
      scales: {
        x: { time: false, range: (_, minimum, maximum) => [minimum - 0.5, maximum + 0.5] },
        y: { distr: 3, range: (_, minimum, maximum) => [0.5, 2 * (maximum ?? 5)] },
      },
      axes: [{}, { size: 80, splits: (chart) => listPowersOfTen(chart.scales.y.max), filter: (_, splits) => splits }],
      series: [{ label: "live pieces" }, ...bars],
    }),
    backlog: createChart("backlog", {
      scales: { y: { range: (_, minimum, maximum) => [0, Math.max(10, maximum * 1.1)] } },
      series: [{}, { label: LEVEL_LABELS.degraded, stroke: COLORS.degraded, width: 2 }, { label: LEVEL_LABELS.unsafe, stroke: COLORS.unsafe, width: 2 }],
    }),
  };
}

function renderStatus(status) {
  statusTime = Date.now();
  const estimate = status.estimated_time_to_safety_s;
  const figures = {
    "Worst health": status.health_known ? (status.worst_health ?? "no data") : "unknown",
    "Time to safety": estimate === null ? "unknown" : formatDuration(estimate),
    "Chunks to repair": formatCount(status.degraded_chunks),
    "Repairs per second": status.repair_paused ? "paused" : formatCount(status.repairs_per_s),
    "Queued / started": `${formatCount(status.queued_chunks)} / ${formatCount(status.started_chunks)}`,
    "Hosts online / offline": `${formatCount(status.hosts_online)} / ${formatCount(status.hosts_offline)}`,
    Workers: formatCount(status.workers),
    Stored: formatBytes(status.stored_bytes),
  };
  getElement("summary").replaceChildren(...createSummary(status));
  getElement("figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value))),
  );
  charts ??= createCharts();
  const counts = status.health_histogram;
  const selectCounts = (level) => counts.map((count, health) => (count > 0 && classifyHealth(health) === level ? count : null));
  charts.histogram.setData([[...counts.keys()], ...Object.keys(COLORS).map(selectCounts)]);
  [Date.now() / 1000, status.degraded_chunks, status.unsafe_chunks].forEach((value, index) => {
    if (samples[index].push(value) > MAX_SAMPLE_COUNT) samples[index].shift();
  });
  charts.backlog.setData(samples);
  refreshPanel("host-filters", { counts: status.hosts_by_condition, selectedFilter: hostFilter }, createHostFilters);
  refreshPanel("alerts", status.alerts, createAlertList);
}

// Each view has its own loop, so a query that waits for a shard does not delay the others.
async function repeatRefresh(refreshView) {
  try {
    if (sessionStorage.getItem("token") !== null) {
      thresholds ??= await fetchResult("thresholds");
      getElement("login").hidden = true;
      document.querySelector("main").hidden = false;
      await refreshView();
    }
  } catch (error) {
    if (sessionStorage.getItem("token") !== null) getElement("summary").replaceChildren(createBadge(error.message, "unsafe"));
  }
  setTimeout(repeatRefresh, REFRESH_INTERVAL_MS, refreshView);
}

function markStaleStatus() {
  const stale = Date.now() - statusTime > STALE_STATUS_MS;
  const classes = document.querySelector("main").classList;
  if (stale && !classes.contains("stale")) {
    getElement("summary").replaceChildren(createBadge(`No status since ${new Date(statusTime).toLocaleTimeString()}`, "unsafe"));
  }
  classes.toggle("stale", stale);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("login").reset();
};

getElement("path-form").onsubmit = (event) => {
  event.preventDefault();
  browsePath(getElement("path").value);
};

getElement("file-filter").onchange = refreshFiles;

getElement("impact-form").onsubmit = (event) => {
  event.preventDefault();
  const hosts = getElement("impact-hosts").value.split(/[\s,;]+/).map((id) => ["host", id]);
  const parameters = [...hosts, ["provider", getElement("impact-provider").value.trim()]].filter(([, value]) => value);
  renderedResults.delete("impact");
  getElement("impact").replaceChildren(createElement("p", {}, "Computing…"));
  refreshPanel("impact", fetchResult("impact", parameters), (impact) => [
    createElement(
      "p",
      {},
      `Losing ${impact.hosts} hosts leaves ${formatChunks(impact.unavailable_chunks)} unavailable, ${formatCount(impact.unsafe_chunks)} at risk `,
      `and ${formatCount(impact.degraded_chunks)} to repair, which transfers about ${formatBytes(impact.estimated_repair_bytes)}.`,
    ),
    createElement("p", {}, ...impact.health_histogram.flatMap((count, health) => (count > 0 ? createElement("span", { className: "count" }, createBadge(health), ` ${formatChunks(count)}`) : []))),
    createEntryTable(impact.worst_files),
  ]);
};

if (sessionStorage.getItem("token") === null) showLogin("");
[() => fetchResult("status").then(renderStatus), refreshBrowser, refreshFiles, refreshHosts, refreshProviders].forEach(repeatRefresh);
setInterval(markStaleStatus, REFRESH_INTERVAL_MS);
