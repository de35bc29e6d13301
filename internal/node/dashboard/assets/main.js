// Renders the whole page again whenever the URL or a resource changes.

import { hasToken, sessionEvents, switchToken } from "./api.js";
import { renderChanges } from "./changes.js";
import { callerRights, fleetStatus, freezes, nodeStatus, voterStatus } from "./cluster.js";
import { getElement, getInput } from "./dom.js";
import { renderProblems, renderSummary, renderVoters } from "./fleet.js";
import { renderHealth } from "./health.js";
import { renderKeys, selectPrefix } from "./keys.js";
import { isAnyLoading, resourceEvents } from "./resource.js";
import { renderOverrides, renderRollouts } from "./rollouts.js";
import { buildFragment, getParameter } from "./route.js";
import { renderSites } from "./sites.js";
import { renderValue } from "./value.js";

// The health changes even when nothing arrives: that is what a silent node looks like.
const healthIntervalMs = 200;
// Several resources arrive within this time, and a large fleet takes milliseconds to render.
const renderDelayMs = 100;

// The element that shows each parameter of the route, most specific first.
const subjects = /** @type {const} */ ([
  ["key", "value"], ["change", "changes"], ["site", "site-details"], ["prefix", "keys"],
]);

/** @type {string | undefined} The id of a link's subject, until the page has loaded or the user takes over. */
let scrollTarget;
let isSignedOut = false;
let isRenderScheduled = false;

function renderPage() {
  isRenderScheduled = false;
  if (isSignedOut) return;
  // Until the node has answered, it may still ask for a token.
  getElement("dashboard").hidden = !voterStatus.value && !voterStatus.error && !callerRights.value;
  const views = [renderHealth, renderSummary, renderVoters, renderSites, renderProblems, renderRollouts];
  for (const renderView of [...views, renderOverrides, renderKeys, renderValue, renderChanges]) renderView();
  if (scrollTarget) getElement(scrollTarget).scrollIntoView({ block: "nearest" });
  if (!isAnyLoading()) scrollTarget = undefined;
}

function scheduleRender() {
  if (document.hidden && !isSignedOut) renderHealth(); // A browser delays the timers of a hidden tab.
  if (!isRenderScheduled) setTimeout(renderPage, renderDelayMs);
  isRenderScheduled = true;
}

/** @param {HashChangeEvent} [event] */
function followRoute(event) {
  if (isSignedOut) return;
  getInput("site-filter").value = getParameter("filter") ?? "";
  getInput("prefix").value = getParameter("prefix") ?? "";
  const previous = new URLSearchParams(event ? new URL(event.oldURL).hash.slice(1) : "");
  scrollTarget = subjects.find(([name]) => ![null, previous.get(name)].includes(getParameter(name)))?.[1];
  renderPage();
}

function showSignIn() {
  getElement("use-token").hidden = true;
  getElement("sign-in").hidden = false;
  getInput("token").focus();
}

/** Removes all that the refused token has read from the document. */
function endSession() {
  isSignedOut = true;
  for (const id of ["dashboard", "connection", "banners", "node"]) {
    getElement(id).hidden = true;
    getElement(id).replaceChildren();
  }
  document.title = "Sign in · Epilog";
  getElement("sign-in-error").textContent = hasToken() ? "The token is unknown, has expired or was revoked." : "";
  showSignIn();
}

sessionEvents.addEventListener("unauthenticated", endSession, { once: true });
getElement("use-token").hidden = hasToken();
getElement("use-token").addEventListener("click", showSignIn);
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  switchToken(getInput("token").value.trim());
});
getElement("sign-out").hidden = !hasToken();
getElement("sign-out").addEventListener("click", () => switchToken(null));
getElement("key-search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = buildFragment(selectPrefix(getInput("prefix").value));
});
getInput("site-filter").addEventListener("input", () => {
  history.replaceState(null, "", buildFragment({ filter: getInput("site-filter").value || null }));
  renderPage();
});
addEventListener("hashchange", followRoute);
for (const type of ["wheel", "pointerdown", "keydown"]) addEventListener(type, () => (scrollTarget = undefined));
resourceEvents.addEventListener("change", scheduleRender);
setInterval(() => {
  if (isSignedOut) return;
  renderHealth();
  renderSummary();
}, healthIntervalMs);

for (const resource of [nodeStatus, voterStatus, fleetStatus, freezes, callerRights]) resource.follow("");
followRoute();
