// Builds page elements. Names come from subscribers and hosts, so they enter the page only as text nodes.

import { escapeName, formatCount } from "./format.js";

export const MAX_ROW_COUNT = 100;
export const COLORS = { unavailable: "#6b1d8a", unsafe: "#c62828", degraded: "#b26a00", healthy: "#2e7d46" };

const renderedResults = new Map();
const latestRequests = new Map();
const tableStates = {};

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createTable(header, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return rows.length === 0
    ? createElement("p", {}, "None.")
    : createElement("table", {}, createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

export function createBadge(text, level) {
  const badge = createElement("span", { className: "badge" }, text);
  badge.style.background = COLORS[level] ?? "#566273";
  return badge;
}

const abbreviateName = (name) => name.replace(/^(.{60}).{2,}(.{60})$/su, "$1…$2");
export const createName = (name) => createElement("bdi", { title: name }, escapeName(name));
export const createLink = (label, onclick) => createElement("button", { className: "link", title: label, onclick }, abbreviateName(escapeName(label)));
export const createLimitNote = (rowCount) => (rowCount < MAX_ROW_COUNT ? "" : createElement("p", {}, `Only the first ${MAX_ROW_COUNT} are shown.`));
export const createFigures = (figures) => Object.entries(figures).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));

// Pages through a complete list. With getName it has a search field. A refresh keeps the page and the search.
export function createPagedTable(header, items, createRow, getName) {
  const state = (tableStates[header] ??= { pageIndex: 0, search: "" });
  const page = createElement("div", {});
  const showPage = (pageIndex) => {
    const matches = state.search ? items.filter((item) => getName(item).includes(state.search.trim().toLowerCase())) : items;
    state.pageIndex = pageIndex * MAX_ROW_COUNT < matches.length ? pageIndex : 0;
    const startIndex = state.pageIndex * MAX_ROW_COUNT;
    const endIndex = Math.min(matches.length, startIndex + MAX_ROW_COUNT);
    const createButton = (label, step, disabled) => createElement("button", { disabled, onclick: () => showPage(state.pageIndex + step) }, label);
    const range = ` ${formatCount(startIndex + 1)} to ${formatCount(endIndex)} of ${formatCount(matches.length)} `;
    const pager = createElement("p", { hidden: matches.length <= MAX_ROW_COUNT }, createButton("Previous", -1, startIndex === 0), range, createButton("Next", 1, endIndex === matches.length));
    page.replaceChildren(pager, createTable(header, matches.slice(startIndex, endIndex).map(createRow)));
  };
  const oninput = (event) => {
    state.search = event.target.value;
    showPage(0);
  };
  showPage(state.pageIndex);
  return [getName ? createElement("input", { type: "search", placeholder: "Search by name", ariaLabel: "Search by name", value: state.search, oninput }) : "", page];
}

// An unchanged result is not rendered again, which preserves focus, selection and open details.
export async function refreshPanel(id, pendingResult, createChildren, createErrorLink = () => "") {
  latestRequests.set(id, pendingResult);
  const result = await Promise.resolve(pendingResult).catch((error) => ({ error: error.message }));
  const serialized = JSON.stringify(result);
  if (latestRequests.get(id) === pendingResult && renderedResults.get(id) !== serialized) {
    renderedResults.set(id, serialized);
    const children = result.error ? [createElement("p", { className: "error" }, escapeName(result.error)), createErrorLink()] : createChildren(result);
    getElement(id).replaceChildren(...children);
  }
}

// Replaces a panel's content, and ignores its pending request.
export function resetPanel(id, text) {
  latestRequests.delete(id);
  renderedResults.delete(id);
  getElement(id).replaceChildren(createElement("p", {}, text));
}
