// Writes docs/images/dashboard.png. `epilog dev` must be running.

import { fileURLToPath } from "node:url";
import { createPage, dashboardURL, launchBrowser } from "./harness.js";
import { serveSyntheticFleet } from "./synthetic-fleet.js";

const browser = await launchBrowser();
const page = await createPage(browser);
await serveSyntheticFleet(page, 1);
await page.goto(dashboardURL);
await page.getByText("commits per second").waitFor();
const path = fileURLToPath(new URL("../../../../docs/images/dashboard.png", import.meta.url));
await page.screenshot({ path, fullPage: true });
await browser.close();
