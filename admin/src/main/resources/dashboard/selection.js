// What the operator is looking at. It lives in the browser's history state, so that Back and reload
// keep it, and file names stay out of URLs.

export const CONDITIONS = ["offline", "slow", "full", "defers_routine_repair", "failing_audits", "quarantined", "draining", "unreachable"];
export const ATTENTION_FILTER = CONDITIONS.map((name) => `condition=${name}`).join("&");

const DEFAULT_SELECTION = { view: "now", path: "", hostFilter: ATTENTION_FILTER, lossPage: { subscriber: "", after: "" } };

export const getSelection = () => ({ ...DEFAULT_SELECTION, ...history.state });
export const addSelectionListener = (listener) => addEventListener("popstate", listener);

export function updateSelection(changes) {
  history.pushState({ ...getSelection(), ...changes }, "");
  dispatchEvent(new PopStateEvent("popstate"));
}
