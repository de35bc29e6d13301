// Opens the dashboard of a running `epilog dev` in headless Chromium.
// EPILOG_CLUSTER is the path of its cluster.json.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

// It only turns a hang into a failure, so it is far above any duration on a loaded machine.
const timeoutMs = 60_000;

export const clusterPath = process.env.EPILOG_CLUSTER ?? "../../../.epilog-dev/cluster.json";
/** @type {{admin_token: string, nodes: {name: string, pid: number, http: string, command: string[]}[]}} */
export const cluster = JSON.parse(readFileSync(clusterPath, "utf8"));
export const dashboardURL = `http://${cluster.nodes[0].http}/`;

/**
 * Runs an epilog command as the administrator, and returns its output.
 * @param {...string} commandArguments
 */
export function runEpilog(...commandArguments) {
  const env = { EPILOG_ENDPOINTS: cluster.nodes[0].http, EPILOG_TOKEN: cluster.admin_token };
  return execFileSync(cluster.nodes[0].command[0], commandArguments, { env, encoding: "utf8", stdio: "pipe" }).trim();
}

export function launchBrowser() {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  // EPILOG_TLS_KEY_HASH makes the browser accept that one certificate.
  const args = [`--ignore-certificate-errors-spki-list=${process.env.EPILOG_TLS_KEY_HASH ?? ""}`];
  return chromium.launch({ executablePath, args });
}

/** @param {import("playwright-core").Browser} browser */
export async function createPage(browser) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, colorScheme: "dark" });
  page.setDefaultTimeout(timeoutMs);
  return page;
}
