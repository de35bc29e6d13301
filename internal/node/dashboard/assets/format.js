const countFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count);
}

/** @param {number | null | undefined} milliseconds */
export function formatDuration(milliseconds) {
  if (typeof milliseconds !== "number" || !Number.isFinite(milliseconds)) return "unknown";
  if (milliseconds < 1000) return `${Math.round(milliseconds)} ms`;
  if (milliseconds < 10_000) return `${(milliseconds / 1000).toFixed(1)} s`;
  if (milliseconds < 120_000) return `${Math.round(milliseconds / 1000)} s`;
  if (milliseconds < 7_200_000) return `${Math.round(milliseconds / 60_000)} min`;
  return `${Math.round(milliseconds / 3_600_000)} h`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

/**
 * Returns a local date and time, with its zone.
 * @param {string} timestamp in RFC 3339 format
 */
export function formatTime(timestamp) {
  const time = new Date(timestamp);
  return time.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Returns why a state began, who began it and when, as far as that is known.
 * @param {Note} [note]
 */
export function formatNote({ author, time, reason } = {}) {
  return [reason, author && `by ${author}`, time && `since ${formatTime(time)}`].filter(Boolean).join(" · ");
}
