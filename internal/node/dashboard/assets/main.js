import { describeError, hasToken, sessionEvents, switchToken } from "./api.js";
import { getPrefix, initializeKeyBrowser, refreshChanges, showChangesError } from "./data.js";
import { getElement, getInput } from "./dom.js";
import { refreshFleet } from "./fleet.js";
import { initializeSites } from "./sites.js";
import { showSpreadError, trackNextCommit } from "./spread.js";

// A fleet refresh and a tracked commit each make the node call every site once.
const refreshIntervalMs = 2000;
const trackingIntervalMs = 4000;
// The history of a quiet prefix reads the whole log. This keeps it to a tenth of a core.
const historyPauseFactor = 9;

let isSignedOut = false;

/**
 * Runs task repeatedly while the tab is visible, until the node refuses the token.
 * @param {() => Promise<void>} task
 * @param {(message: string) => void} showError
 * @param {(durationMs: number) => number} computePauseMs given the duration of the last run
 */
async function repeatTask(task, showError, computePauseMs) {
  while (!isSignedOut) {
    const startMs = performance.now();
    if (!document.hidden) await task().catch((error) => showError(describeError(error)));
    await new Promise((resolve) => setTimeout(resolve, computePauseMs(performance.now() - startMs)));
  }
}

/** @param {string} [failure] why the displayed data is not live */
function showConnection(failure) {
  if (isSignedOut) return;
  getElement("dashboard").hidden = false;
  getElement("dashboard").classList.toggle("disconnected", Boolean(failure));
  getElement("connection").className = `badge ${failure ? "unreachable" : "fresh"}`;
  getElement("connection").textContent = failure ? `Not live: ${failure}` : "Live";
}

function showSignIn() {
  isSignedOut = true;
  for (const id of ["dashboard", "connection"]) getElement(id).hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = hasToken() ? "The token is unknown or was revoked." : "";
  getInput("token").focus();
}

sessionEvents.addEventListener("unauthenticated", showSignIn, { once: true });
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  switchToken(getInput("token").value.trim());
});
getElement("sign-out").hidden = !hasToken();
getElement("sign-out").addEventListener("click", () => switchToken(null));

initializeSites();
initializeKeyBrowser();
repeatTask(() => refreshFleet().then(() => showConnection()), showConnection, () => refreshIntervalMs);
repeatTask(() => trackNextCommit(getPrefix()), showSpreadError, () => trackingIntervalMs);
repeatTask(refreshChanges, showChangesError, (durationMs) => Math.max(refreshIntervalMs, historyPauseFactor * durationMs));
