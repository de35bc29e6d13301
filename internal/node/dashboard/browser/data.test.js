// The keys, values and changes of one voter.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dashboardURL } from "./harness.js";
import {
  buildPuts, checkLayouts, clickLink, commitOps, phoneViewport, testPage, waitForText, waitUntilInView,
} from "./testing.js";

/**
 * @param {import("playwright-core").Page} page
 * @param {string} prefix
 */
async function browsePrefix(page, prefix) {
  await page.goto(dashboardURL);
  await page.getByLabel("Key prefix").fill(prefix);
  await page.getByRole("button", { name: "Browse" }).click();
}

testPage("stored text stays text, and different keys look different", async (page) => {
  const markup = `<img src="assets/icon.svg" onload="document.title='executed'"><b>bold</b>`;
  const joined = "👩‍👩‍👧 می‌خواهم 🏴󠁧󠁢󠁳󠁣󠁴󠁿";
  const keys = ["a b", "a  b", "a b ", "a\tb", "a\u00a0b", "a\u200db", "direction\u202e"];
  await commitOps([
    { op: "put", key: `text/${markup}`, value: markup },
    { op: "put", key_base64: btoa("text/\xff"), value_base64: "//4=" },
    { op: "put", key: "text/joined", value: joined },
    { op: "put", key: "text/long-emoji", value: "👩‍👩‍👧".repeat(100), ttl: "1h" },
    ...keys.map((key) => ({ op: "put", key: `text/${key}`, value: "" })),
  ], markup);
  await browsePrefix(page, "text/");
  await waitForText(page, "#changes", markup);
  await waitForText(page, "#keys", "text/direction\\u{202e}");
  const shown = await page.locator("#keys .key").allInnerTexts();
  assert.equal(new Set(shown).size, keys.length + 4);
  assert.equal(await page.locator("#keys .key .escape").count(), 4);
  const previews = await page.locator("#keys .clipped").allInnerTexts();
  assert.ok(previews.includes(joined) && previews.some((text) => /^(👩‍👩‍👧)+…$/u.test(text)), String(previews));
  await page.locator("#keys a").last().click();
  await waitForText(page, "#value pre", "//4=");
  await page.locator("#keys a").first().click();
  await waitForText(page, "#value pre", markup);
  assert.equal(await page.locator("main img, main b").count(), 0);
  assert.equal(await page.title(), "voter-1 · Epilog");
  await checkLayouts(page, "text");
});

testPage("large values cost nothing until one is opened, and can be read and downloaded", async (page) => {
  const value = `${"x".repeat(8_000_000)}the end`;
  for (const { key } of buildPuts("large/", 6)) await commitOps([{ op: "put", key, value }]);
  await browsePrefix(page, "large/");
  await waitForText(page, "#keys .row:nth-child(6)", "8 MB");
  const downloadedBytes = await page.evaluate(() =>
    performance.getEntriesByType("resource").reduce((sum, entry) => sum + entry.toJSON().decodedBodySize, 0),
  );
  assert.ok(downloadedBytes < 1e6, `the page downloaded ${downloadedBytes} bytes`);
  await clickLink(page, "large/0002");
  await clickLink(page, "Next part");
  await waitForText(page, "#value", "part 2 of 161");
  await page.goto(page.url().replace("part=2", "part=161"));
  await waitForText(page, "#value pre", /^the end$/);
  const [download] = await Promise.all([page.waitForEvent("download"), clickLink(page, "Download")]);
  assert.ok(readFileSync(await download.path(), "utf8") === value);
});

testPage("a view is a URL, and a refresh keeps the focus and the selection", async (page) => {
  await commitOps(buildPuts("pages/", 40));
  await browsePrefix(page, "pages/");
  await waitForText(page, "#keys .row:first-child", "pages/0000");
  for (const [label, expectedKey] of [["Next", "0015"], ["Last", "0025"], ["Previous", "0010"]]) {
    await clickLink(page, label);
    await waitForText(page, "#keys .row:first-child", `pages/${expectedKey}`);
  }
  await page.goBack();
  await page.reload();
  await waitForText(page, "#keys .row:first-child", "pages/0025");
  assert.equal(await page.getByLabel("Key prefix").inputValue(), "pages/");

  await clickLink(page, "First");
  const link = page.locator("#keys").getByRole("link", { name: "pages/0003" });
  await link.focus();
  await link.selectText();
  await commitOps([{ op: "delete", key: "pages/0000" }, { op: "put", key: "pages/0003", value: "changed" }]);
  await waitForText(page, "#keys", "changed");
  const kept = await page.evaluate(() => [document.activeElement?.textContent, getSelection()?.toString()]);
  assert.deepEqual(kept, ["pages/0003", "pages/0003"]);
});

testPage("a change shows who, what, when and why in full", async (page) => {
  const message = `${"A long reason that must not be cut. ".repeat(10)}The last words.`;
  await commitOps(buildPuts("changes/bulk/", 3000), message);
  await commitOps([{ op: "delete_prefix", key: "changes/bulk/" }]);
  await browsePrefix(page, "changes/");
  await waitForText(page, "#changes .row:first-child", "3,000 keys deleted under changes/bulk/");
  await waitForText(page, "#changes .row:nth-child(2)", /admin · .*The last words.3,000 keys put:changes\/bulk\/0000/);
  await checkLayouts(page, "changes");
  for (const put of buildPuts("changes/", 10)) await commitOps([put]);
  await waitForText(page, "#changes .row:first-child", "changes/0009");
  await clickLink(page, "Older");
  await clickLink(page, "and 2,995 more");
  await waitForText(page, "#changes", "changes/bulk/2999");
});

testPage("a change lists its put and its deleted keys apart", async (page) => {
  await commitOps([{ op: "put", key: "mixed/b", value: "1" }]);
  await commitOps([
    { op: "put", key: "mixed/a", value: "1" },
    { op: "delete", key: "mixed/b" },
    { op: "delete_prefix", key: "mixed/c" },
    { op: "put", key: "mixed/c", value: "1" },
  ]);
  await browsePrefix(page, "mixed/");
  await waitForText(page, "#changes .row:first-child", "mixed/c");
  assert.deepEqual(await page.locator("#changes .row:first-child .effects").allTextContents(), [
    "0 keys deleted under mixed/c", "2 keys put:mixed/amixed/c", "1 key deleted:mixed/b",
  ]);
});

testPage("a link to a change that the node lacks shows no other", async (page) => {
  await commitOps([{ op: "put", key: "linked/a", value: "1" }]);
  const index = await commitOps([{ op: "put", key: "unlinked", value: "1" }]);
  for (const [change, expected] of [[index, "changed no key with this prefix"], [index + 1, "does not have index"]]) {
    await page.goto(`${dashboardURL}#?prefix=linked/&change=${change}`);
    await waitForText(page, "#changes", String(expected));
    assert.equal(await page.locator("#changes .row").count(), 0);
  }
  await commitOps([{ op: "put", key: "linked/b", value: "1" }]);
  await waitForText(page, "#changes .row", "linked/b");
});

testPage("an opened link scrolls to its subject", async (page) => {
  const index = await commitOps(buildPuts("subject/", 20));
  await page.setViewportSize({ ...phoneViewport, height: 500 });
  for (const [route, selector] of [
    ["prefix=subject/&key=subject/0003", "#value pre"],
    [`prefix=subject/&change=${index}`, "#changes .row .heading"],
    ["site=voter-1", "#site-details dl"],
  ]) {
    await page.goto("about:blank");
    await page.goto(`${dashboardURL}#?${route}`);
    await waitForText(page, "#summary", "1 of 1 voters reachable");
    await waitUntilInView(page, selector);
  }
  await page.goto(`${dashboardURL}#?site=absent`);
  await waitForText(page, "#site-details", "no site of this name");
});

testPage("paging keeps the position and the focus", async (page) => {
  for (const put of buildPuts("paging/", 50)) await commitOps([put]);
  await browsePrefix(page, "paging/");
  await page.route(/\/v1\/(keys|history)/, (route) => setTimeout(() => route.continue().catch(() => {}), 300));
  for (const [label, selector, keys] of /** @type {const} */ ([
    ["Next", "#keys", ["0000", "0015", "0030"]],
    ["Older", "#changes", ["0049", "0039", "0029"]],
  ])) {
    await waitForText(page, `${selector} .row:first-child`, keys[0]);
    await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
    await page.getByRole("link", { name: label, exact: true }).evaluate((link) => link.focus({ preventScroll: true }));
    const readPosition = () => page.evaluate(() => [scrollY, document.activeElement?.textContent]);
    const expected = await readPosition();
    for (const key of keys.slice(1)) {
      await page.keyboard.press("Enter");
      await waitForText(page, `${selector} .row:first-child`, key);
      assert.deepEqual(await readPosition(), expected);
    }
  }
});

testPage("a value of control characters is shown in small parts", async (page, context) => {
  for (const [name, unit, partCount] of /** @type {const} */ ([["zeros", "\0", 1000], ["mixed", "a\0", 500]])) {
    await commitOps([{ op: "put", key: `control/${name}`, value: unit.repeat(1e6 / unit.length) }]);
    const startMs = performance.now();
    await page.goto(`${dashboardURL}#?prefix=control/&key=control/${name}`);
    await waitForText(page, "#value", `part 1 of ${partCount}`);
    await waitUntilInView(page, "#value pre");
    context.diagnostic(`${name} appeared after ${Math.round(performance.now() - startMs)} ms`);
    assert.equal((await page.locator("#value pre").textContent())?.split("\\u{0}").length, 1001);
  }
});
