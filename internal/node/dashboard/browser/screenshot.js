// Writes docs/images/dashboard.png. `epilog dev` must be running.

import { fileURLToPath } from "node:url";
import { createPage, dashboardURL, launchBrowser } from "./harness.js";
import { serveSyntheticFleet } from "./synthetic-fleet.js";

const browser = await launchBrowser();
const page = await createPage(browser);
await serveSyntheticFleet(page);
await page.goto(dashboardURL);
await page.getByText("commits per second").waitFor();
await page.screenshot({ path: fileURLToPath(new URL("../../../docs/images/dashboard.png", import.meta.url)), fullPage: true });
await browser.close();
