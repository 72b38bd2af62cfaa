// Shows space and traffic, in total and by provider, and usage by subscriber.

import { fetchResult } from "./api.js";
import { createElement, createFigures, createName, createPagedTable, refreshPanel } from "./elements.js";
import { formatBytes, formatCount, formatIdentifier, formatTime } from "./format.js";

const listUsages = (capacity) => [[createElement("b", {}, "Total"), capacity.total], ...Object.entries(capacity.providers).map(([name, usage]) => [createName(name), usage])];

function createCapacityFigures({ data_bytes, surplus_estimated, total }) {
  return createFigures({
    "Subscribers' data": formatBytes(data_bytes),
    "Stored pieces": formatBytes(total.stored_bytes),
    [surplus_estimated ? "Of which surplus, sampled" : "Of which surplus"]: formatBytes(total.surplus_bytes),
    Trash: formatBytes(total.trash_bytes),
    Free: formatBytes(total.free_bytes),
  });
}

function createSpaceTable(capacity) {
  const createRow = ([name, usage]) => [name, formatCount(usage.hosts), ...[usage.stored_bytes, usage.surplus_bytes, usage.trash_bytes, usage.free_bytes, usage.offline_bytes].map(formatBytes)];
  return createPagedTable(["Provider", "Hosts", "Stored", "Surplus", "Trash", "Free", "Stored offline"], listUsages(capacity), createRow);
}

function createTrafficTable(capacity) {
  const purposes = Object.keys(capacity.total.traffic_by_purpose);
  const formatTraffic = (traffic) => (traffic ? `${formatBytes(traffic.sent_bytes)} / ${formatBytes(traffic.received_bytes)}` : "-");
  const createRow = ([name, usage]) => [name, ...purposes.map((purpose) => formatTraffic(usage.traffic_by_purpose[purpose]))];
  return [
    createElement("p", {}, `Sent / received by hosts since ${capacity.traffic_since}.`),
    ...createPagedTable(["Provider", ...purposes.map(formatIdentifier)], purposes.length > 0 ? listUsages(capacity) : [], createRow),
  ];
}

export function refreshCapacity() {
  const capacity = fetchResult("capacity");
  return Promise.all([refreshPanel("capacity-figures", capacity, createCapacityFigures), refreshPanel("space", capacity, createSpaceTable), refreshPanel("traffic", capacity, createTrafficTable)]);
}

export function refreshSubscribers() {
  const createRow = (subscriber) => [createName(subscriber.name), formatCount(subscriber.files), formatBytes(subscriber.bytes)];
  return refreshPanel("subscribers", fetchResult("subscribers").then((subscribers) => ({ subscribers, time: Date.now() })), ({ subscribers, time }) => [
    createElement("p", {}, `As of ${formatTime(time)}.`),
    ...createPagedTable(["Subscriber", "Files", "Size"], subscribers, createRow, (subscriber) => subscriber.name),
  ]);
}
