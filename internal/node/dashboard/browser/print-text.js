// Prints the text of the dashboard's element SELECTOR, for test/reproducers. The browser's clock is OFFSET_HOURS fast.
// Usage: node print-text.js SELECTOR [OFFSET_HOURS]

import { createPage, dashboardURL, launchBrowser } from "./harness.js";

const [selector = "main", offsetHours = "0"] = process.argv.slice(2);
const browser = await launchBrowser();
const page = await createPage(browser);
await page.clock.install({ time: Date.now() + Number(offsetHours) * 3_600_000 });
await page.goto(dashboardURL);
await page.locator("#voters", { hasText: "voter-1" }).waitFor();
// The cards load independently, and an absent warning cannot be awaited.
await page.waitForTimeout(5000);
console.log(await page.locator(selector).innerText());
await browser.close();
