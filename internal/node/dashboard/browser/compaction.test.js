// A voter with a log retention of a few seconds.

import { dashboardURL, runEpilog } from "./harness.js";
import { commitOps, testPage, waitForText } from "./testing.js";

testPage("history that has left the log is not shown as no change", async (page, context) => {
  const index = await commitOps([{ op: "put", key: "old/a", value: "1" }]);
  const writer = setInterval(() => runEpilog("put", "other", "1"), 500);
  context.after(() => clearInterval(writer));
  await page.goto(`${dashboardURL}#?prefix=old/`);
  await waitForText(page, "#changes", "other changes are no longer known");
  await page.goto(`${dashboardURL}#?change=${index}`);
  await waitForText(page, "#changes", `no longer retains the change at index ${index}`);
});
