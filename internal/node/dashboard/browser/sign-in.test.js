// A replica that serves TLS, and needs a token for the fleet and for these keys.

import assert from "node:assert/strict";
import { cluster, runEpilog } from "./harness.js";
import { checkLayouts, clickLink, commitOps, phoneViewport, testPage, waitForText } from "./testing.js";

testPage("asks for a token, keeps to its rights, and notices its revocation", async (page) => {
  const submitToken = async (/** @type {string} */ token) => {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  const url = `https://${cluster.nodes[1].http}/#?key=visible%2Fa`;
  const token = runEpilog("token", "create", "viewer", "--read", "visible/", "--read", "zone/");
  await commitOps(["hidden/a", "visible/a", "zone/a"].map((key) => ({ op: "put", key, value: `value of ${key}` })));
  await page.setViewportSize(phoneViewport);
  await page.goto(url);
  await submitToken("unknown");
  await waitForText(page, "#sign-in-error", "The token is unknown");
  await checkLayouts(page, "sign-in");

  /** @type {string[]} */
  const refused = [];
  page.on("response", (response) => response.status() === 403 && refused.push(response.url()));
  await submitToken(token);
  for (const selector of ["#keys", "#changes", "#value pre"]) await waitForText(page, selector, "visible/a");
  assert.equal(page.url(), url);
  await checkLayouts(page, "one-prefix");
  await clickLink(page, "zone/");
  await waitForText(page, "#keys", "zone/a");
  assert.deepEqual(refused, []);
  assert.doesNotMatch(await page.locator("body").innerText(), /hidden/);

  runEpilog("token", "revoke", "viewer");
  await waitForText(page, "#sign-in-error", "was revoked");
  assert.ok(await page.locator("main").isHidden());
});
