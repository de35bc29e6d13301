// Follows one commit at a time to every node.

import { fetchJSON, waitForCommit } from "./api.js";
import { getElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { markWaitingSites } from "./sites.js";

// The freshness promise: a node that has not confirmed by then is behind.
const trackingTimeoutMs = 3000;
const sampleInterval = "75ms";

let trackedIndex = 0;

/** @param {string} prefix any prefix that the token may read */
export async function trackNextCommit(prefix) {
  const { index, isLive } = await waitForCommit(trackedIndex, prefix);
  const startMs = performance.now();
  const samples = [{ elapsedMs: 0, share: 0 }];
  getElement("spread-index").textContent = `Index ${index}`;
  try {
    for (let isFinished = false; !isFinished; ) {
      /** @type {WaitResult} */
      const result = await fetchJSON("fleet/wait", { index: String(index), timeout: sampleInterval, names_only: "true" });
      const elapsedMs = Math.max(performance.now() - startMs, 1);
      samples.push({ elapsedMs, share: result.reached_count / Math.max(result.site_count, 1) });
      drawChart(samples.map((sample) => `${(100 * sample.elapsedMs) / elapsedMs},${100 - 100 * sample.share}`).join(" "));
      getElement("spread-duration").textContent = formatDuration(elapsedMs);
      markWaitingSites(new Set(result.behind_names));
      const lastIncrease = samples.find((sample) => sample.share === samples.at(-1)?.share);
      const timing = isLive ? ` within ${formatDuration(lastIncrease?.elapsedMs)}` : "";
      getElement("spread-result").textContent = `${formatCount(result.reached_count)} of ${formatCount(result.site_count)} nodes confirmed${timing}.`;
      isFinished = result.complete || elapsedMs > trackingTimeoutMs;
    }
    trackedIndex = index;
  } finally {
    markWaitingSites(new Set());
  }
}

/** @param {string} message */
export function showSpreadError(message) {
  trackedIndex = 0;
  getElement("spread-result").textContent = message;
}

/** @param {string} points */
function drawChart(points) {
  getElement("spread-line").setAttribute("points", points);
  getElement("spread-area").setAttribute("points", `${points} 100,100`);
}
