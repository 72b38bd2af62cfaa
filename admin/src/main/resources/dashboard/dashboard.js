// Signs in, selects the view, and refreshes its panels.

import { isSignedIn, signIn, signOut } from "./api.js";
import { refreshCapacity, refreshSubscribers } from "./capacity.js";
import { refreshTimeline } from "./charts.js";
import { createBadge, getElement, refreshPanel } from "./elements.js";
import { loadThresholds, refreshBrowser, refreshFiles } from "./health.js";
import { refreshActions, refreshIncidents } from "./history.js";
import { refreshHosts, refreshProviders } from "./hosts.js";
import { renderImpactAge } from "./impact.js";
import { refreshLossFiles, refreshLossReport } from "./loss.js";
import { addSelectionListener, getSelection, updateSelection } from "./selection.js";
import { refreshStatus, renderSummary, reportStatusError } from "./status.js";

const REFRESH_INTERVAL_MS = 1000;

// Refreshers run on every change of the selection, and every intervalMs. Scans run when the view is opened.
const VIEWS = {
  now: { intervalMs: REFRESH_INTERVAL_MS, refreshers: [() => refreshTimeline("backlog", "recent"), refreshBrowser, refreshFiles, refreshHosts, refreshProviders] },
  history: { intervalMs: 3000, refreshers: [() => refreshTimeline("week", "week"), refreshIncidents, refreshActions] },
  capacity: { intervalMs: 5000, refreshers: [refreshCapacity], scans: [refreshSubscribers] },
  loss: { refreshers: [refreshLossFiles], scans: [refreshLossReport] },
};

let openedView;

const isShown = (view) => !document.querySelector("main").hidden && getSelection().view === view;

function showLogin(shown) {
  getElement("login").hidden = !shown;
  document.querySelectorAll("main, nav").forEach((element) => (element.hidden = shown));
}

function showSelection() {
  for (const [view, { refreshers, scans = [] }] of Object.entries(VIEWS)) {
    getElement(`${view}-view`).hidden = view !== getSelection().view;
    getElement(`${view}-tab`).ariaPressed = view === getSelection().view;
    if (isShown(view)) {
      Promise.allSettled([...refreshers, ...(view === openedView ? [] : scans)].map((refreshView) => refreshView()));
      openedView = view;
    }
  }
}

// Each panel has its own loop, so a query that waits for a shard does not delay the others.
// Panels and the headline show their own errors.
async function repeatRefresh(refreshView, intervalMs) {
  await Promise.allSettled([refreshView()]);
  setTimeout(repeatRefresh, intervalMs, refreshView, intervalMs);
}

async function refreshSession() {
  // This checks the token without the metadata leader.
  await loadThresholds();
  if (document.querySelector("main").hidden) {
    showLogin(false);
    showSelection();
    renderSummary();
  }
  await refreshStatus();
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
  getElement("login").reset();
};

// The reload also removes the cluster's data from the page.
getElement("sign-out").onclick = () => {
  signOut("Signed out");
  location.reload();
};

addEventListener("signout", (event) => {
  showLogin(true);
  refreshPanel("summary", event.detail, (reason) => [createBadge(reason, "unsafe")]);
});

addSelectionListener(showSelection);
getElement("login").hidden = isSignedIn();
repeatRefresh(() => isSignedIn() && refreshSession().catch((error) => isSignedIn() && reportStatusError(error)), REFRESH_INTERVAL_MS);
repeatRefresh(() => isSignedIn() && renderSummary(), REFRESH_INTERVAL_MS);
repeatRefresh(renderImpactAge, REFRESH_INTERVAL_MS);
for (const [view, { intervalMs, refreshers }] of Object.entries(VIEWS)) {
  getElement(`${view}-tab`).onclick = () => updateSelection({ view });
  if (intervalMs) refreshers.forEach((refreshView) => repeatRefresh(() => isShown(view) && refreshView(), intervalMs));
}
