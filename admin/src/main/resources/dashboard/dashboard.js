"use strict";

// Names come from subscribers and hosts, so they enter the page only as text nodes.

const REFRESH_INTERVAL_MS = 1000;
const MAX_SAMPLE_COUNT = 900;
const MAX_ROW_COUNT = 100;
const CHART_HEIGHT = 210;
const COLORS = { unavailable: "#6b1d8a", unsafe: "#c62828", degraded: "#b26a00", healthy: "#2e7d46" };

const samples = [[], [], []];
const renderedResults = new Map();
let thresholds;
let charts;
const linkParameters = new URLSearchParams(location.hash.slice(1));
let browsedPath = linkParameters.get("path") ?? "";

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");

function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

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

function createPathLink(path, label = path) {
  const onclick = () => {
    browsedPath = path;
    refreshBrowser();
  };
  return createElement("button", { className: "link", onclick }, label);
}

function createEntryTable(entries) {
  return createTable(["Health", "Path"], entries.map((entry) => [createBadge(entry.health), createPathLink(entry.path)]));
}

async function fetchResult(name, parameters = {}) {
  const response = await fetch(`api/v1/${name}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
  });
  getElement("login").hidden = response.status !== 401;
  document.querySelector("main").hidden = response.status === 401;
  const result = await response.json();
  if (!response.ok) throw new Error(response.status === 401 ? "Sign in with the admin token" : result.error);
  return result;
}

// An unchanged result is not rendered again, which preserves focus, selection and open details.
async function refreshPanel(id, pendingResult, createChildren) {
  const result = await Promise.resolve(pendingResult).catch((error) => ({ error: error.message }));
  const serialized = JSON.stringify(result);
  if (renderedResults.get(id) !== serialized) {
    renderedResults.set(id, serialized);
    getElement(id).replaceChildren(...(result.error ? [result.error] : createChildren(result)));
  }
}

async function fetchBrowsedPath() {
  try {
    const entry = await fetchResult("health", { path: browsedPath, limit: MAX_ROW_COUNT });
    return { entry, explanation: entry.directory ? null : await fetchResult("explain", { path: entry.path }) };
  } catch (error) {
    browsedPath = "";
    throw error;
  }
}

function refreshBrowser() {
  return refreshPanel("browser", fetchBrowsedPath(), ({ entry, explanation }) => {
    const segments = entry.path.match(/[^/]*\/|[^/]+$/g) ?? [];
    const links = segments.map((segment, index) => createPathLink(segments.slice(0, index + 1).join(""), segment));
    const heading = createElement("p", {}, createBadge(entry.health), " ", createPathLink("", "All subscribers"), " › ", ...links);
    if (!explanation) return [heading, createEntryTable(entry.children)];
    const rows = entry.chunks.map((chunk) => [createBadge(chunk.health), formatCount(chunk.offset), chunk.hosts.join(", ")]);
    const reason = createElement("p", {}, `State: ${explanation.state}. ${explanation.reason}`);
    return [heading, reason, createTable(["Health", "Offset", "Hosts with live pieces"], rows)];
  });
}

function refreshHosts() {
  const conditions = ["offline", "slow", "full", "failing_audits", "quarantined", "draining"];
  return refreshPanel("hosts", fetchResult("hosts", conditions.map((name) => ["condition", name])), (hosts) => [
    conditions.map((name) => `${hosts.filter((host) => host.conditions.includes(name)).length} ${name.replace("_", " ")}`).join(", "),
    createTable(
      ["Id", "Address", "Provider", "Latency", "Conditions"],
      hosts.slice(0, MAX_ROW_COUNT).map((host) => [host.id, host.address, host.provider, `${host.latency_ms} ms`, host.conditions.join(", ")]),
    ),
  ]);
}

function createAlertList(alerts) {
  const openNames = [...document.querySelectorAll("#alerts details[open]")].map((details) => details.title);
  const createDetails = (alert) =>
    createElement(
      "details",
      { title: alert.name, open: openNames.includes(alert.name) },
      createElement("summary", {}, createElement("b", {}, alert.name), `: ${alert.message}`),
      createElement("p", {}, alert.runbook),
    );
  return alerts.length === 0 ? [createElement("p", {}, "None.")] : alerts.map(createDetails);
}

function createSummary(status) {
  if (status.unavailable_chunks > 0) return createBadge(`${formatCount(status.unavailable_chunks)} chunks are unavailable`, "unavailable");
  if (status.unsafe_chunks > 0) return createBadge(`${formatCount(status.unsafe_chunks)} chunks are at risk`, "unsafe");
  return status.complete ? createBadge("No chunk is at risk", "healthy") : createBadge("A shard does not answer", "degraded");
}

function createChart(id, options) {
  const container = getElement(id);
  const getSize = () => ({ width: container.clientWidth, height: CHART_HEIGHT });
  const chart = new uPlot({ ...getSize(), axes: [{}, { size: 80 }], ...options }, null, container);
  addEventListener("resize", () => chart.setSize(getSize()));
  return chart;
}

function createCharts() {
  const bars = Object.entries(COLORS).map(([label, fill]) => ({ label, fill, width: 0, paths: uPlot.paths.bars({ size: [0.8] }), points: { show: false } }));
  return {
    histogram: createChart("histogram", {
      scales: {
        x: { time: false, range: (_, minimum, maximum) => [minimum - 0.5, maximum + 0.5] },
        y: { distr: 3, range: (_, minimum, maximum) => [0.5, 2 * (maximum ?? 5)] },
      },
      axes: [{}, { size: 80, splits: () => Array.from({ length: 10 }, (_, exponent) => 10 ** exponent), filter: (_, splits) => splits }],
      series: [{ label: "live pieces" }, ...bars],
    }),
    backlog: createChart("backlog", {
      scales: { y: { range: (_, minimum, maximum) => [0, Math.max(10, maximum * 1.1)] } },
      series: [{}, { label: "to repair", stroke: COLORS.degraded, width: 2 }, { label: "at risk", stroke: COLORS.unsafe, width: 2 }],
    }),
  };
}

function renderStatus(status) {
  const estimate = status.estimated_time_to_safety_s;
  const figures = {
    "Worst health": status.worst_health ?? "no data",
    "Time to safety": estimate === null ? "unknown" : `${Math.ceil(estimate)} s`,
    "Chunks to repair": formatCount(status.degraded_chunks),
    "Repairs per second": status.repair_paused ? "paused" : formatCount(status.repairs_per_s),
    "Queued / started": `${formatCount(status.queued_chunks)} / ${formatCount(status.started_chunks)}`,
    "Hosts online / offline": `${formatCount(status.hosts_online)} / ${formatCount(status.hosts_offline)}`,
    Stored: formatBytes(status.stored_bytes),
  };
  getElement("summary").replaceChildren(createSummary(status));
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
  return refreshPanel("alerts", status.alerts, createAlertList);
}

async function refreshPage() {
  try {
    thresholds ??= await fetchResult("thresholds");
    await Promise.all([
      fetchResult("status").then(renderStatus),
      refreshPanel("files", fetchResult("files", { max_health: thresholds.repair_threshold }), (files) => [createEntryTable(files)]),
      refreshBrowser(),
      refreshHosts(),
    ]);
  } catch (error) {
    getElement("summary").replaceChildren(createBadge(error.message, "unsafe"));
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
};

getElement("impact-form").onsubmit = (event) => {
  event.preventDefault();
  const hosts = getElement("impact-hosts").value.split(/[\s,;]+/).map((id) => ["host", id]);
  const parameters = [...hosts, ["provider", getElement("impact-provider").value.trim()]].filter(([, value]) => value);
  refreshPanel("impact", fetchResult("impact", parameters), (impact) => [
    createElement(
      "p",
      {},
      `Losing ${impact.hosts} hosts leaves ${formatCount(impact.unavailable_chunks)} chunks unavailable, ${formatCount(impact.unsafe_chunks)} at risk `,
      `and ${formatCount(impact.degraded_chunks)} to repair, which transfers about ${formatBytes(impact.estimated_repair_bytes)}.`,
    ),
    createElement("p", {}, ...impact.health_histogram.flatMap((count, health) => (count > 0 ? [createBadge(health), ` ${formatCount(count)} chunks `] : []))),
    createEntryTable(impact.worst_files),
  ]);
};

// A token in the fragment never reaches a server log; it is removed from the address bar at once.
const linkedToken = linkParameters.get("token");
if (linkedToken) {
  sessionStorage.setItem("token", linkedToken);
  history.replaceState(null, "", location.pathname);
}
refreshPage();
