// Five voters and three replicas, through failures.

import assert from "node:assert/strict";
import { dirname } from "node:path";
import { cluster, clusterPath, dashboardURL, runEpilog } from "./harness.js";
import { serveSyntheticFleet } from "./synthetic-fleet.js";
import { checkLayouts, commitOps, phoneViewport, testPage, waitForText, waitUntilInView } from "./testing.js";

/** @typedef {import("playwright-core").Page} Page */

// The page shows a failure within 3 s. The rest allows for a loaded machine.
const noticeLimitMs = 6000;
const site = cluster.nodes[5];

/** @param {Page} page */
async function openHealthySite(page) {
  await page.goto(`http://${site.http}/`);
  await waitForHealth(page);
}

/** @param {Page} page */
async function waitForHealth(page) {
  await waitForText(page, "#connection", "Live");
  await waitForText(page, "#summary", "5 of 5 voters reachable");
  await waitForText(page, "#problems", "Every node is current.");
}

/**
 * Requires that expectedText appears soon, and reports when it did.
 * @param {Page} page
 * @param {import("node:test").TestContext} context
 * @param {string} expectedText
 */
async function requireNotice(page, context, expectedText) {
  const startMs = performance.now();
  await page.waitForFunction((text) => document.body.innerText.includes(text), expectedText, { polling: 20 });
  const elapsedMs = Math.round(performance.now() - startMs);
  context.diagnostic(`"${expectedText}" appeared after ${elapsedMs} ms`);
  assert.ok(elapsedMs < noticeLimitMs, `it took ${elapsedMs} ms`);
}

/**
 * @param {"isolate" | "heal"} action
 * @param {string} name
 */
function changeNetwork(action, name) {
  runEpilog("dev", action, name, "--data-dir", dirname(clusterPath));
}

/**
 * Pauses nodes, and returns the function that resumes them.
 * @param {import("node:test").TestContext} context
 * @param {typeof cluster.nodes} nodes
 */
function pauseNodes(context, nodes) {
  const sendSignal = (/** @type {string} */ signal) => nodes.forEach((node) => process.kill(node.pid, signal));
  context.after(() => sendSignal("SIGCONT"));
  sendSignal("SIGSTOP");
  return () => sendSignal("SIGCONT");
}

testPage("a hidden tab keeps polling the health in its title, but not the fleet", async (page) => {
  const pollCount = 5;
  let fleetPollCount = 0;
  await page.addInitScript(() => Object.defineProperty(document, "hidden", { value: true }));
  page.on("request", (request) => (fleetPollCount += Number(request.url().endsWith("fleet/status?reuse=true"))));
  await page.goto(`http://${site.http}/`);
  await Promise.all([/v1\/status/, /role=voter/].map(async (pattern) => {
    for (let count = 0; count < pollCount && fleetPollCount < 3; count++) await page.waitForRequest(pattern);
  }));
  assert.ok(fleetPollCount > 0 && fleetPollCount < 3, `the fleet was polled ${fleetPollCount} times`);
});

testPage("a node that is cut off says so, and blames no other", async (page, context) => {
  await commitOps([{ op: "put", key: "routes/a", value: "1" }], "first route");
  await openHealthySite(page);
  changeNetwork("isolate", site.name);
  await requireNotice(page, context, `${site.name} is cut off from every other node`);
  await waitForText(page, "#banners", /The data on this page is [\d.]+ s old/);
  await waitForText(page, "#banners", "0 of 5 voters reachable");
  assert.match(await page.title(), /^Cut off/);
  assert.equal(await page.locator("#problems .row").count(), 1);
  assert.equal(await page.locator("#regions .unreachable, #voters .unreachable, #voters .badge").count(), 0);
  await checkLayouts(page, "cut-off");
  await page.setViewportSize(phoneViewport);
  await page.locator("#keys a").first().click();
  await waitUntilInView(page, "#value pre");
  assert.ok((await page.evaluate(() => scrollY)) > phoneViewport.height);
  await waitUntilInView(page, "#banners .banner");
  changeNetwork("heal", site.name);
  await waitForHealth(page);
});

testPage("a node that hangs is not live", async (page, context) => {
  await openHealthySite(page);
  const resume = pauseNodes(context, [site]);
  await requireNotice(page, context, `${site.name} has not answered for`);
  await waitForText(page, "#banners", /The data on this page is [\d.]+ s old/);
  assert.match(await page.title(), /^No answer/);
  await checkLayouts(page, "hung");
  resume();
  await waitForHealth(page);
});

testPage("without a majority, writes are unavailable and nobody leads", async (page, context) => {
  await openHealthySite(page);
  const { leader } = JSON.parse(runEpilog("status", "--json"));
  const resume = pauseNodes(context, cluster.nodes.filter((node) => node.name !== leader).slice(0, 3));
  await requireNotice(page, context, "Writes are unavailable: 2 of 5 voters reachable, 3 needed");
  await waitForText(page, "#term", "No leader is known");
  await checkLayouts(page, "no-majority");
  await page.setViewportSize(phoneViewport);
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  await waitUntilInView(page, "#banners .banner:last-child");
  resume();
  await waitForHealth(page);
});

testPage("a failing site can be found and judged, and confirms a change once it has it", async (page, context) => {
  await openHealthySite(page);
  changeNetwork("isolate", "replica-2");
  await requireNotice(page, context, "no response");
  await waitForText(page, "#problems", /replica-2for about [\d.]+ s/);
  runEpilog("put", "routes/b", "1");
  runEpilog("freeze", "--prefix", "routes/", "--reason", "release week");
  await waitForText(page, "#changes .row:first-child", /confirmed by 7 of 8 nodes.*routes\/b/);
  await waitForText(page, "#banners", /routes\/ is frozen. release week · by admin · since .*\d/);
  assert.equal(await page.title(), `1 failing · Frozen · ${site.name} · Epilog`);
  await page.locator("#problems").getByRole("link", { name: "replica-2" }).click();
  await page.reload();
  await waitForText(page, "#site-details", "unreachable");
  await checkLayouts(page, "failing-site");

  runEpilog("site", "maintenance", "replica-2", "on", "--message", "disk swap");
  await waitForText(page, "#problems", /In maintenancedisk swap · by admin · since .*\d/);
  await waitForText(page, "#summary", "2 of 20 behind, 0 unreachable, 1 in maintenance");
  assert.doesNotMatch(await page.title(), /failing/);
  runEpilog("site", "maintenance", "replica-2", "off");
  changeNetwork("heal", "replica-2");
  await waitForText(page, "#changes .row:first-child", "confirmed by 8 of 8 nodes");
});

testPage("every failing site of 1,000 is listed, and the filter applies", async (page) => {
  await serveSyntheticFleet(page, 100);
  await page.goto(dashboardURL);
  await waitForText(page, "#summary", "896 of 1,000");
  assert.equal(await page.locator("#regions .cell").count(), 1000);
  assert.equal(await page.locator("#problems .row").count(), 105);
  assert.equal(await page.locator("#problems progress").count(), 3);
  await checkLayouts(page, "large-fleet");
  await page.getByLabel("Filter the sites").fill("asia-south-045");
  await page.reload();
  await waitForText(page, "#problem-count", "1 of 105 nodes");
  await page.locator("#regions .cell:not(.excluded)").click();
  await waitForText(page, "#site-details", "31% packet loss");
  await page.getByLabel("Filter the sites").fill("reload command");
  await waitForText(page, "#problems .row:only-child", "asia-east-008");
});
