// Shows who has unavailable files, and which hosts to bring back. These queries scan files, so they run only on request.

import { downloadFile, fetchResult } from "./api.js";
import { MAX_ROW_COUNT, createElement, createLink, createName, createPagedTable, createTable, getElement, refreshPanel } from "./elements.js";
import { formatBytes, formatCount, formatTime } from "./format.js";
import { createCertaintyWarning, createHealthBadge, createPathLink } from "./health.js";
import { createHostIdsLink } from "./hosts.js";
import { getSelection, updateSelection } from "./selection.js";

const createPageLink = (label, subscriber, after = "") => createLink(label, () => updateSelection({ lossPage: { subscriber, after } }));

function createSubscriberTable(report) {
  const createRow = (subscriber) => [
    createPageLink(subscriber.name, subscriber.name),
    `${formatCount(subscriber.unavailable_files)} of ${formatCount(subscriber.files)}`,
    `${formatBytes(subscriber.unavailable_bytes)} of ${formatBytes(subscriber.bytes)}`,
  ];
  return [
    createCertaintyWarning(report),
    createElement("p", {}, `Unavailable files at ${formatTime(report.time)}: ${formatCount(report.unavailable_files)} (${formatBytes(report.unavailable_bytes)}).`),
    ...createPagedTable(["Subscriber", "Unavailable files", "Unavailable bytes"], report.subscribers, createRow, (subscriber) => subscriber.name),
  ];
}

function createRecoveryTable({ recovery }) {
  const createRow = (host) => [createHostIdsLink([host.host_id], String(host.host_id)), createName(host.address), createName(host.provider), formatCount(host.files_alone), formatCount(host.files_cumulative)];
  return [
    createElement("p", {}, `Files readable again if every offline host returns: ${formatCount(recovery.recoverable_files)}.`, recovery.estimated ? " Counts are estimated from a sample." : ""),
    recovery.truncated ? createElement("p", {}, `Only the first ${recovery.hosts.length} hosts are ranked. The other files need further hosts.`) : "",
    createTable(["Host", "Address", "Provider", "Files, alone", "With the hosts above"], recovery.hosts.map(createRow)),
  ];
}

function createFilePage({ files, next, subscriber, after }) {
  const createRow = (file) => [file.undecodable ? "undecodable" : createHealthBadge(file.health), formatBytes(file.bytes), createPathLink(file.path)];
  return [
    subscriber ? createElement("p", {}, "Showing ", createElement("b", {}, subscriber), ". ", createPageLink("All subscribers", "")) : "",
    createElement("p", { hidden: !after && !next }, after && createPageLink("First page", subscriber), " ", next && createPageLink("Next page", subscriber, next)),
    after && files.length === 0 ? createElement("p", {}, "No file follows the previous page.") : createTable(["Health", "Size", "Path"], files.map(createRow)),
  ];
}

export function refreshLossReport() {
  const report = fetchResult("loss").then((result) => ({ ...result, time: Date.now() }));
  return Promise.all([refreshPanel("loss-subscribers", report, createSubscriberTable), refreshPanel("recovery", report, createRecoveryTable)]);
}

export async function refreshLossFiles() {
  const { lossPage } = getSelection();
  await refreshPanel("loss-files", fetchResult("loss/files", { ...lossPage, limit: MAX_ROW_COUNT }).then((page) => ({ ...page, ...lossPage })), createFilePage);
  getElement("loss-files").scrollTop = 0;
}

function exportCsv(name, parameters) {
  getElement("loss-export").textContent = "Exporting…";
  downloadFile(`loss/${name}.csv`, parameters, (byteCount) => (getElement("loss-export").textContent = `Exporting… ${formatBytes(byteCount)}`))
    .then(() => "", (error) => `The export failed: ${error.message}. The command "wimbrel loss --csv" writes any size.`)
    .then((message) => (getElement("loss-export").textContent = message));
}

// A page token is a position in the earlier list, so a refresh restarts at the first page.
function refreshLoss() {
  const { lossPage } = getSelection();
  return Promise.all([refreshLossReport(), lossPage.after ? updateSelection({ lossPage: { ...lossPage, after: "" } }) : refreshLossFiles()]);
}

getElement("loss-refresh").onclick = refreshLoss;
getElement("loss-subscribers-csv").onclick = () => exportCsv("subscribers");
getElement("loss-files-csv").onclick = () => exportCsv("files", { subscriber: getSelection().lossPage.subscriber });
