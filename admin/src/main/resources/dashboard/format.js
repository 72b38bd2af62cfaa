// Formats values as text.

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatChunks = (count) => `${formatCount(count)} ${count === 1 ? "chunk" : "chunks"}`;
export const formatTime = (time) => (time ? new Date(time).toLocaleString([], { dateStyle: "short", timeStyle: "medium", hourCycle: "h23" }) : "");
export const formatIdentifier = (name) => name.replaceAll("_", " ");

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(1, byteCount)) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(Math.min(1, exponent))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"][exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.ceil(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

// Control characters are invisible, and bidirectional ones would reorder the displayed name.
export const escapeName = (name) => name.replace(/[\p{Cc}\p{Bidi_Control}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
