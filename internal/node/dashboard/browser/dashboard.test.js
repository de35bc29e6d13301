// TestDashboard in test/compat runs this against three voters and two replicas.

import assert from "node:assert/strict";
import { dirname } from "node:path";
import { after, test } from "node:test";
import { cluster, createPage, dashboardURL, launchBrowser, runEpilog } from "./harness.js";
import { serveSyntheticFleet } from "./synthetic-fleet.js";

/** @typedef {import("playwright-core").Page} Page */

const browser = await launchBrowser();
after(() => browser.close());

/**
 * Registers a test that also fails on an uncaught exception or a policy violation.
 * @param {string} name
 * @param {(page: Page) => Promise<void>} run
 */
function testPage(name, run) {
  test(name, async (context) => {
    const page = await createPage(browser);
    context.after(() => page.close());
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => message.type() === "error" && !message.text().startsWith("Failed to load resource") && errors.push(message.text()));
    await run(page);
    assert.deepEqual(errors, []);
  });
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string} expectedText
 */
function waitForText(page, selector, expectedText) {
  return page.locator(selector, { hasText: expectedText }).first().waitFor();
}

/**
 * @param {object[]} ops
 * @param {string} [message]
 * @returns {Promise<number>} the index
 */
async function commitOps(ops, message) {
  const headers = { Authorization: `Bearer ${cluster.admin_token}` };
  const response = await fetch(`${dashboardURL}v1/txn`, { method: "POST", headers, body: JSON.stringify({ ops, message }) });
  assert.equal(response.status, 200);
  const { index } = await response.json();
  runEpilog("wait", String(index));
  return index;
}

/**
 * @param {Page} page
 * @param {string} prefix
 */
async function browsePrefix(page, prefix) {
  await page.getByLabel("Key prefix").fill(prefix);
  await page.getByRole("button", { name: "Browse" }).click();
}

testPage("shows the voters, and follows a commit to every node", async (page) => {
  await page.goto(dashboardURL);
  await waitForText(page, "#voters .row", "Leader");
  await waitForText(page, "#summary", "3 of 3 voters current");
  const index = await commitOps([{ op: "put", key: "routes/a", value: "1" }], "first route");
  await waitForText(page, "#spread-index", `Index ${index}`);
  await waitForText(page, "#spread-result", "5 of 5 nodes confirmed");
  await waitForText(page, "#changes", "first route");
});

testPage("shows an isolated site and its recovery", async (page) => {
  const directory = dirname(process.env.EPILOG_CLUSTER ?? "");
  await page.goto(dashboardURL);
  runEpilog("dev", "isolate", "replica-2", "--data-dir", directory);
  await page.locator("#regions .unreachable[data-site=replica-2]").click();
  await waitForText(page, "#site-details", "unreachable");
  await waitForText(page, "#problems", "replica-2");
  runEpilog("dev", "heal", "replica-2", "--data-dir", directory);
  await waitForText(page, "#problems", "Every node is current.");
});

testPage("pages through keys, and keeps stored text as text", async (page) => {
  const markup = `<img src="assets/icon.svg" onload="document.title='executed'"><b>bold</b>`;
  const ops = [
    { op: "put", key: `text/${markup}`, value: markup },
    { op: "put", key: "text/binary", value_base64: "//4=" },
    { op: "put", key: "text/direction\u202e", value: "" },
    { op: "put", key: "text/large", value: "x".repeat(1_000_000) },
    ...Array.from({ length: 8 }, (_, index) => ({ op: "put", key: `text/page-${index}`, value: "1", ttl: "1h" })),
  ];
  await commitOps(ops, markup);
  await page.goto(dashboardURL);
  await browsePrefix(page, "text/");
  await waitForText(page, "#keys details:first-child", `text/${markup}`);
  for (const expected of ["(base64) //4=", "text/direction\\u{202e}", "980,000 more characters"]) await waitForText(page, "#keys", expected);
  await waitForText(page, "#changes", markup);
  await page.locator("#keys summary").first().click();
  assert.equal(await page.locator("#keys pre").first().innerText(), markup);
  assert.equal(await page.locator("main img, main b").count(), 0);
  assert.equal(await page.title(), "Epilog");
  await page.getByRole("button", { name: "Next page" }).click();
  await waitForText(page, "#keys", "text/page-7");
  assert.equal(await page.locator("#keys details").count(), 2);
  assert.ok(await page.getByRole("button", { name: "Next page" }).isDisabled());
});

testPage("asks for a token, keeps to its rights, and notices its revocation", async (page) => {
  // The cluster is on loopback. This refuses what any other listener would.
  await page.route("**/v1/**", (route) => (route.request().headers().authorization ? route.continue() : route.fulfill({ status: 401 })));
  const submitToken = async (/** @type {string} */ token) => {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  await commitOps([{ op: "put", key: "visible/a", value: "1" }]);
  await page.goto(dashboardURL);
  await submitToken("unknown");
  await waitForText(page, "#sign-in-error", "unknown or was revoked");
  await submitToken(runEpilog("token", "create", "viewer", "--read", "visible/"));
  await waitForText(page, "#keys", "may not read");
  await browsePrefix(page, "visible/");
  await waitForText(page, "#keys", "visible/a");
  assert.equal(page.url(), dashboardURL);
  runEpilog("token", "revoke", "viewer");
  await waitForText(page, "#sign-in-error", "unknown or was revoked");
  assert.ok(await page.locator("main").isHidden());
});

testPage("says when its data is not live", async (page) => {
  await page.goto(dashboardURL);
  await page.locator("#connection.fresh").waitFor();
  await page.route("**/v1/**", (route) => route.abort());
  await waitForText(page, "#connection", "Not live");
  await page.unroute("**/v1/**");
  await page.locator("#connection.fresh").waitFor();
});

testPage("shows 1,000 sites, also on a narrow screen", async (page) => {
  await serveSyntheticFleet(page);
  await page.goto(dashboardURL);
  await waitForText(page, "#summary", "995 of 1,000");
  assert.equal(await page.locator("#regions .cell").count(), 1000);
  assert.equal(await page.locator("#regions h3").count(), 6);
  assert.equal(await page.locator("#problems progress").count(), 3);
  await page.waitForFunction(() => document.querySelector("#regions .fresh.waiting"));
  await waitForText(page, "#spread-result", "1,000 of 1,005 nodes confirmed within");
  await page.getByLabel("Find a site").fill("asia-south-045");
  await page.locator("#regions .cell:not(.excluded)").click();
  await waitForText(page, "#site-details", "31% packet loss");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});
