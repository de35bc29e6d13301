// A rollout and an override in a cluster of one voter and three replicas.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { clusterPath, dashboardURL, runEpilog } from "./harness.js";
import { checkLayouts, testPage, waitForText } from "./testing.js";

const markup = "<b>bold</b>";
const directory = dirname(clusterPath);

testPage("shows the stages, sites and deadline of a rollout, and a canary that misses its abort", async (page) => {
  const path = join(directory, "routes.yaml");
  writeFileSync(path, "api: pool-b\n");
  runEpilog("site", "label", "replica-1", "ring=canary");
  await page.goto(dashboardURL);
  await waitForText(page, "#voters", "voter-1");
  assert.ok(await page.locator("#rollouts-card").isHidden());

  runEpilog("apply", "--prefix", "routes/", path, "--tag", "v2", "-m", markup, "--only", "ring=canary",
    "--revert-after", "50m");
  await waitForText(page, "#rollouts", /active.*routes\/.*tag v2.*1 added.*at 1 of 3 sites/);
  await waitForText(page, "#rollouts .stage", /Stage 1.*ring=canary.*replica-1/);
  await waitForText(page, "#rollouts .outcome", /Reverts in (49|50) min.*Deadline: .*\d/);
  await waitForText(page, "#rollouts .message", markup);

  runEpilog("override", "put", "routes/api", "own", "--only", "site=replica-1");
  runEpilog("rollout", "promote", "--prefix", "routes/", "--only", "site=replica-2", "--revert-after", "20m", "--wait",
    "--site", "replica-2");
  await waitForText(page, "#rollouts .overridden", /^An override hides a part at:replica-1$/);
  runEpilog("override", "del", "routes/api", "--only", "site=replica-1");
  await page.locator("#rollouts .overridden").waitFor({ state: "detached" });
  await waitForText(page, "#rollouts .stage", /Stage 2.*site=replica-2.*replica-2/);
  await waitForText(page, "#rollouts .outcome", /Reverts in (19|20) min/);
  assert.doesNotMatch(await page.locator("#rollouts").innerText(), /replica-3/);
  await checkLayouts(page, "rollout");

  runEpilog("dev", "isolate", "replica-2", "--data-dir", directory);
  runEpilog("rollout", "abort", "--prefix", "routes/", "-m", "errors at the canary", "--wait", "--site", "replica-1");
  await waitForText(page, "#rollouts .outcome", /Aborted by admin.*errors at the canary/);
  await waitForText(page, "#rollouts .unconfirmed", /^May still be served by:replica-2$/);
  await waitForText(page, "#changes", /rollout abort.*routes\//);
  runEpilog("dev", "heal", "replica-2", "--data-dir", directory);
  await page.locator("#rollouts .unconfirmed").waitFor({ state: "detached" });
  assert.equal(await page.locator("main b").count(), 0);
});

testPage("shows an override until it is deleted", async (page) => {
  runEpilog("override", "put", "limits/api", markup, "--only", "site=replica-3", "-m", "a small site");
  await page.goto(dashboardURL);
  await waitForText(page, "#overrides", /site=replica-3.*replica-3.*1 key.*a small site.*limits\/api=<b>bold<\/b>/);
  await checkLayouts(page, "override");
  runEpilog("override", "del", "limits/api", "--only", "site=replica-3");
  await page.locator("#overrides-card").waitFor({ state: "hidden" });
});
