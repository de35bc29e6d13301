// What the page says of rollouts and overrides, with one voter, and two replicas with one follower each.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { cluster, clusterPath, dashboardURL, runEpilog } from "./harness.js";
import { buildPuts, checkLayouts, commitOps, testPage, waitForText } from "./testing.js";

const directory = dirname(clusterPath);
const followerName = "replica-1-follower-1";

/**
 * @param {string} prefix
 * @param {string} selector
 */
function startRollout(prefix, selector) {
  const path = join(directory, "version.yaml");
  writeFileSync(path, "api: pool-b\n");
  runEpilog("apply", "--prefix", prefix, path, "--only", selector, "-m", "the start", "--wait");
}

/**
 * @param {"isolate" | "heal"} action
 * @param {string} name
 */
function changeNetwork(action, name) {
  runEpilog("dev", action, name, "--data-dir", directory);
}

testPage("an abort is unconfirmed until the follower has it, whatever happens meanwhile", async (page, context) => {
  const warning = new RegExp(`^May still be served by:${followerName}$`);
  await page.clock.install({ time: Date.now() + 2 * 3_600_000 });
  startRollout("routes/", "site=replica-1");
  context.after(() => changeNetwork("heal", followerName));
  changeNetwork("isolate", followerName);
  await page.goto(dashboardURL);
  await waitForText(page, "#rollouts", "active");
  const { index } = JSON.parse(runEpilog("rollout", "abort", "--prefix", "routes/", "--json"));
  await waitForText(page, "#rollouts .unconfirmed", warning);
  await waitForText(page, `#changes .row[data-identity="${index}"]`, "confirmed by 2 of 3 nodes");
  await page.locator('#regions .cell.stale[title^="replica-1:"]').click();
  await waitForText(page, "#site-details", /Statebehind: 1 of 1 followers/);

  runEpilog("site", "maintenance", "replica-1", "on");
  await waitForText(page, "#problems", "In maintenance");
  await waitForText(page, "#rollouts .unconfirmed", warning);
  startRollout("routes/", "site=replica-2");
  runEpilog("rollout", "abort", "--prefix", "routes/", "--wait");
  await page.reload();
  await waitForText(page, "#rollouts .row:nth-child(2) .unconfirmed", warning);
  await checkLayouts(page, "unconfirmed-abort");

  // The same aborts, a day later.
  await page.route("**/v1/rollouts?*", async (route) => {
    const list = await (await route.fetch()).json();
    for (const rollout of list.ended) rollout.end.age_ms += 24 * 3_600_000;
    await route.fulfill({ json: list });
  });
  await page.locator("#rollouts .row:nth-child(2)").waitFor({ state: "detached" });
  await waitForText(page, "#rollouts .unconfirmed", warning);
  changeNetwork("heal", followerName);
  await page.locator("#rollouts-card").waitFor({ state: "hidden" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.locator("#rollouts-card").waitFor({ state: "visible" });

  // The same again, from an upstream that sends no age.
  await page.route("**/v1/rollouts?*", async (route) => {
    const list = await (await route.fetch()).json();
    const time = new Date(Date.now() - 24 * 3_600_000).toISOString();
    for (const rollout of list.ended) rollout.end = { ...rollout.end, time, age_ms: undefined };
    await route.fulfill({ json: list });
  });
  await page.locator("#rollouts-card").waitFor({ state: "hidden" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
  runEpilog("site", "maintenance", "replica-1", "off");
  await waitForText(page, `#changes .row[data-identity="${index}"]`, "confirmed by 3 of 3 nodes");
});

testPage("a promotion has its own author, and a temporary value is named", async (page) => {
  startRollout("pools/", "site=replica-1");
  const token = runEpilog("token", "create", "promoter", "--write", "pools/");
  runEpilog("rollout", "promote", "--prefix", "pools/", "--only", "site=replica-2", "-m", "wider", "--token", token);
  runEpilog("put", "pools/api", "urgent", "--ttl", "1h");
  await page.goto(`${dashboardURL}#?key=pools%2Fapi`);
  await waitForText(page, "#rollouts .stage", /Stage 2.*promoted by promoter \(wider\)/);
  await waitForText(page, "#rollouts .unserved", "replica-1replica-2");
  await waitForText(page, "#rollouts .temporary", "pools/api");
});

testPage("a hidden write is marked, and so are the values of a token's site", async (page) => {
  runEpilog("override", "put", "limits/0017", "own", "--only", "site=replica-2");
  const index = await commitOps(buildPuts("limits/", 20));
  await page.goto(`${dashboardURL}#?prefix=limits%2F&key=limits%2F0017`);
  const markSelector = `#changes .row[data-identity="${index}"] .overridden`;
  await waitForText(page, markSelector, /^An override hideslimits\/0017at:replica-2$/);
  await waitForText(page, "#key-site", "Values of the base");

  const token = runEpilog("token", "create", "shop", "--read", "limits/", "--site", "replica-2");
  await page.getByRole("button", { name: "Use a token" }).click();
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await waitForText(page, "#key-site", "Values of site replica-2");
  await waitForText(page, "#value .explanation", "decided by an override for site=replica-2");
  await checkLayouts(page, "overridden-key");

  runEpilog("override", "del", "limits/0017", "--only", "site=replica-2");
  await page.locator(markSelector).waitFor({ state: "detached" });
  runEpilog("token", "revoke", "shop");
  await waitForText(page, "#sign-in-error", "was revoked");
  assert.doesNotMatch(await page.content(), /limits\/|replica-/);
});

testPage("the summary counts a site of two replicas once", async (page) => {
  await page.route("**/v1/fleet/status?*", async (route) => {
    const fleet = await (await route.fetch()).json();
    for (const node of fleet.sites) node.site = "shared";
    await route.fulfill({ json: fleet });
  });
  await page.goto(dashboardURL);
  await waitForText(page, "#summary", "Sites current1 of 1");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

testPage("a scoped follower says what needs a token, and takes one", async (page) => {
  await page.goto(process.env.EPILOG_SCOPED_URL ?? "");
  await waitForText(page, "#overrides", "send a token");
  await waitForText(page, "#summary", "The sites have not been polled");
  await page.getByRole("button", { name: "Use a token" }).click();
  await page.getByLabel("Token").fill(cluster.admin_token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await waitForText(page, "#voters", "voter-1");
  await waitForText(page, "#rollouts", "pools/");
});
