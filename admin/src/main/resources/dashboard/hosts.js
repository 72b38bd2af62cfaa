// Shows providers and the filtered list of hosts.

import { fetchResult } from "./api.js";
import { createBadge, createElement, createLink, createName, createPagedTable, getElement, refreshPanel } from "./elements.js";
import { escapeName, formatBytes, formatCount, formatIdentifier, formatTime } from "./format.js";
import { ATTENTION_FILTER, CONDITIONS, getSelection, updateSelection } from "./selection.js";

const MAX_NAMED_HOST_COUNT = 30;

function createHostLink(label, filter) {
  return createLink(label, () => {
    updateSelection({ view: "now", hostFilter: new URLSearchParams(filter).toString() });
    getElement("hosts").scrollIntoView({ block: "nearest" });
  });
}

export const createHostIdsLink = (ids, label) => (ids.length === 0 ? "" : createHostLink(label, ids.map((id) => ["host", id])));

function describeFilter(filter) {
  if (filter === ATTENTION_FILTER) return "hosts that need attention";
  const parameters = new URLSearchParams(filter);
  const ids = parameters.getAll("host");
  return [
    parameters.getAll("condition").map(formatIdentifier).join(" or "),
    ids.length > MAX_NAMED_HOST_COUNT ? `${formatCount(ids.length)} selected hosts` : `hosts ${ids.join(", ")}`.trim(),
    ...parameters.getAll("provider").map((name) => `of ${escapeName(name)}`),
  ].join(" ").trim();
}

export function refreshHosts() {
  const filter = getSelection().hostFilter;
  const formatCondition = (host, name) => (name === "offline" && host.offline_since ? `offline since ${formatTime(host.offline_since)}` : formatIdentifier(name));
  const createRow = (host) => [host.id, createName(host.address), createName(host.provider), createName(host.region), formatBytes(host.free_bytes), `${host.latency_ms} ms`, host.conditions.map((name) => formatCondition(host, name)).join(", ")];
  return refreshPanel("hosts", fetchResult("hosts", filter).then((hosts) => ({ filter, hosts })), ({ hosts }) => [
    createElement("p", {}, "Showing ", createElement("b", {}, describeFilter(filter)), "."),
    ...createPagedTable(["Id", "Address", "Provider", "Region", "Free", "Latency", "Conditions"], hosts, createRow),
  ]);
}

export function renderHostFilters(counts) {
  const filters = CONDITIONS.filter((name) => counts[name] > 0).map((name) => [`${formatCount(counts[name])} ${formatIdentifier(name)}`, `condition=${name}`]);
  refreshPanel("host-filters", { filters, selectedFilter: getSelection().hostFilter }, ({ selectedFilter }) =>
    [["All that need attention", ATTENTION_FILTER], ...filters].map(([label, filter]) => Object.assign(createHostLink(label, filter), { ariaPressed: filter === selectedFilter })),
  );
}

function createProviderRow(provider) {
  const createCountLink = (count, filter) => (count === 0 ? "0" : createHostLink(formatCount(count), { provider: provider.name, ...filter }));
  const [offline, ...others] = CONDITIONS.slice(0, 5).map((condition) => createCountLink(provider.hosts_by_condition[condition], { condition }));
  const counts = provider.hosts_by_condition;
  const failureBadge = counts.offline + counts.unreachable === provider.hosts ? createBadge(counts.unreachable > 0 ? "all unreachable" : "all offline", "unsafe") : "";
  return [createName(provider.name), createCountLink(provider.hosts), createElement("span", {}, offline, " ", failureBadge), ...others, formatBytes(provider.online_free_bytes)];
}

export function refreshProviders() {
  const header = ["Provider", "Hosts", "Offline", "Slow", "Full", "Deferring repair", "Failing audits", "Free online"];
  return refreshPanel("providers", fetchResult("providers"), (providers) => createPagedTable(header, providers, createProviderRow));
}
