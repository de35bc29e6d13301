// One voter, and two replicas with two followers each.

import assert from "node:assert/strict";
import { dirname } from "node:path";
import { cluster, clusterPath, dashboardURL, runEpilog } from "./harness.js";
import { checkLayouts, testPage, waitForText } from "./testing.js";

const followerName = "replica-1-follower-2";

/** @param {"isolate" | "heal"} action */
function changeFollowerNetwork(action) {
  runEpilog("dev", action, followerName, "--data-dir", dirname(clusterPath));
}

testPage("a site shows its followers, and names one that is cut off", async (page, context) => {
  await page.goto(dashboardURL);
  await waitForText(page, "#problems", "Every node is current.");
  assert.equal(await page.locator("#regions .cell").count(), 2, "expected one cell for each site");
  await page.locator('#regions .cell[title^="replica-1:"]').click();
  await waitForText(page, "#site-details", "2 of 2 current");

  context.after(() => changeFollowerNetwork("heal"));
  changeFollowerNetwork("isolate");
  await waitForText(page, "#site-details", "1 of 2 current");
  await waitForText(page, "#site-details", `${followerName} is unreachable`);
  await waitForText(page, "#problems", `1 of 2 followers are not current: ${followerName}`);
  await page.locator('#regions .cell.stale[title^="replica-1:"]').waitFor();
  await waitForText(page, "#summary", "1 behind, 0 unreachable");
  await checkLayouts(page, "follower-cut-off");

  await page.getByLabel("Filter the sites").fill(followerName);
  await page.locator('#regions .cell.excluded[title^="replica-2:"]').waitFor();
  await page.locator('#regions .cell:not(.excluded)[title^="replica-1:"]').waitFor();

  changeFollowerNetwork("heal");
  await waitForText(page, "#site-details", "2 of 2 current");
  await waitForText(page, "#problems", "Every node is current.");
});

testPage("a follower serves the dashboard of the fleet, with a site that has no server yet", async (page) => {
  const follower = cluster.nodes.find((node) => node.name === followerName);
  await page.goto(`http://${follower?.http}/`);
  await waitForText(page, "#connection", "Live");
  await waitForText(page, "#summary", "1 of 1 voter");

  runEpilog("site", "add", "shop-17", "--region", "europe", "--follower", "--prefix", "routes/");
  await waitForText(page, "#problems", /shop-17.*no follower is registered/);
  await page.locator('#regions .cell.unreachable[title^="shop-17:"]').click();
  await waitForText(page, "#site-details", "unreachable: no follower is registered");
  await checkLayouts(page, "site-without-followers");
});
