// What the test files share. TestDashboard in test/compat runs each against a cluster of its own.
// If EPILOG_SCREENSHOTS names a directory, the tests save their pages there.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { cluster, createPage, dashboardURL, launchBrowser, runEpilog } from "./harness.js";

/** @typedef {import("playwright-core").Page} Page */

export const phoneViewport = { width: 360, height: 740 };

const browser = await launchBrowser();
after(() => browser.close());

/**
 * Registers a test that also fails on an uncaught exception or a policy violation.
 * @param {string} name
 * @param {(page: Page, context: import("node:test").TestContext) => Promise<void>} run
 */
export function testPage(name, run) {
  test(name, async (context) => {
    const page = await createPage(browser);
    context.after(() => page.close());
    /** @type {string[]} */
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => {
      const text = message.text();
      if (message.type() === "error" && !text.startsWith("Failed to load resource")) errors.push(text);
    });
    await run(page, context);
    assert.deepEqual(errors, []);
  });
}

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} expectedText
 */
export function waitForText(page, selector, expectedText) {
  return page.locator(selector, { hasText: expectedText }).first().waitFor();
}

/**
 * Requires that the page fits a phone's width, and that no name or key is cut short.
 * @param {Page} page
 * @param {string} name of the screenshots
 */
export async function checkLayouts(page, name) {
  const desktopViewport = page.viewportSize() ?? phoneViewport;
  for (const viewport of [phoneViewport, desktopViewport]) {
    await page.setViewportSize(viewport);
    const overflowing = await page.evaluate(() =>
      [...document.querySelectorAll("html, .card, .banner, .name, .message, #problems")]
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.outerHTML.slice(0, 100)),
    );
    const directory = process.env.EPILOG_SCREENSHOTS;
    if (directory) await page.screenshot({ path: join(directory, `${name}-${viewport.width}.png`), fullPage: true });
    assert.deepEqual(overflowing, []);
  }
}

/**
 * @param {object[]} ops
 * @param {string} [message]
 * @returns {Promise<number>} the index
 */
export async function commitOps(ops, message) {
  const headers = { Authorization: `Bearer ${cluster.admin_token}` };
  const body = JSON.stringify({ ops, message });
  const response = await fetch(`${dashboardURL}v1/txn`, { method: "POST", headers, body });
  assert.equal(response.status, 200);
  const { index } = await response.json();
  runEpilog("wait", String(index));
  return index;
}

/**
 * @param {string} prefix
 * @param {number} length
 */
export function buildPuts(prefix, length) {
  return Array.from({ length }, (_, index) => ({ op: "put", key: prefix + `${index}`.padStart(4, "0"), value: "1" }));
}

/**
 * @param {Page} page
 * @param {string} name
 */
export function clickLink(page, name) {
  return page.getByRole("link", { name, exact: true }).first().click();
}

/**
 * Waits until the element of selector is inside the viewport, and nothing covers its top.
 * @param {Page} page
 * @param {string} selector
 */
export function waitUntilInView(page, selector) {
  return page.waitForFunction((query) => {
    const element = document.querySelector(query);
    const box = element?.getBoundingClientRect();
    return box && box.top >= 0 && box.bottom <= innerHeight &&
      element?.contains(document.elementFromPoint(box.left + box.width / 2, box.top + 2));
  }, selector);
}
