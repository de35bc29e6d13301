// Replaces the API's responses with those of an invented fleet of 1,000 sites.

const siteCounts = { "asia-east": 170, "asia-south": 120, europe: 220, "south-america": 90, "us-east": 220, "us-west": 180 };
const firstIndex = 48_210_000;
const commitsPerMillisecond = 2;
const spreadSteps = [0.04, 0.22, 0.58, 0.86, 0.97, 1];

/**
 * Returns a fraction that looks random but depends only on number.
 * @param {number} number
 */
function hashNumber(number) {
  return Math.abs(Math.sin(number + 1) * 10_000) % 1;
}

/**
 * @param {string} name
 * @param {Site["role"]} role
 * @param {string} region
 * @param {number} stalenessMs
 * @returns {Site & {report: NodeStatus}}
 */
function buildSite(name, role, region, stalenessMs) {
  const report = {
    name, version: "synthetic fleet", is_leader: name === "voter-1", term: 7, history: 1, applied_index: firstIndex,
    staleness_ms: Math.round(stalenessMs), child_count: 4, disk: { used_bytes: 4.1e9, free_bytes: 31e9 },
  };
  return { name, role, region, address: `${name}.example:7400`, state: "current", report_age_ms: 200, report };
}

function buildSites() {
  const voters = ["us-east", "us-east", "us-west", "europe", "europe"].map((region, index) => buildSite(`voter-${index + 1}`, "voter", region, 61 + 23 * index));
  const replicas = Object.entries(siteCounts)
    .flatMap(([region, count]) => Array.from({ length: count }, (_, index) => [`${region}-${String(index + 1).padStart(3, "0")}`, region]))
    .map(([name, region], index) => buildSite(name, "replica", region, hashNumber(index) > 0.975 ? 1400 : 150 + 400 * hashNumber(index)));
  [0.82, 0.55, 0.31].forEach((share, index) => {
    const site = replicas[548 + index];
    const catchup = { phase: "snapshot", done_bytes: share * 1.5e9, total_bytes: 1.5e9, bytes_per_second: 21e6, seconds_left: ((1 - share) * 1.5e9) / 21e6 };
    Object.assign(site, { state: "behind", reason: "catching up", report: { ...site.report, staleness_ms: 2_400_000, catchup } });
  });
  Object.assign(replicas[214], { state: "behind", reason: "31% packet loss from parent asia-south-007" }).report.staleness_ms = 4200;
  Object.assign(replicas[395], { state: "unreachable", reason: "no response" });
  return [...voters, ...replicas];
}

/** @returns {HistoryPage} */
function buildHistory() {
  /** @type {[string, string, number, number][]} */
  const changes = [
    ["Block a credential-stuffing range", "abuse-bot", 12, 0], ["Move shop.example to pool 8", "deploy", 1, 0],
    ["Hourly blocklist", "blocklist-sync", 4120, 3876], ["Raise the checkout rate limit", "maria", 1, 0],
    ["Roll back routes/", "on-call", 37, 2], ["Drain pool 3 for maintenance", "deploy", 39, 0],
  ];
  return {
    entries: changes.map(([message, author, put_count, delete_count], index) => ({
      index: firstIndex - index, time: new Date().toISOString(), message, author, put_count, delete_count, delete_range_count: 0, keys: [],
    })),
  };
}

/** @returns {ScanPage} */
function buildScanPage() {
  const items = ["api", "assets", "auth", "blog", "checkout", "docs", "images", "search", "shop", "video"].map((host, index) => ({
    key: `routes/${host}.example/`, value: JSON.stringify({ pool: `pool-${index}`, timeout_ms: 500 * (1 + (index % 4)), retries: index % 3 }),
    mod_index: Math.round(firstIndex * (1 - hashNumber(index) / 20)),
  }));
  return { index: firstIndex, items, cursor: "next" };
}

/** @param {import("playwright-core").Page} page */
export async function serveSyntheticFleet(page) {
  const sites = buildSites();
  const startMs = Date.now();
  const getIndex = () => firstIndex + commitsPerMillisecond * (Date.now() - startMs);
  let trackedIndex = 0;
  let step = 0;
  await page.route("**/v1/status?*", (route) => route.fulfill({ json: { ...sites[0].report, applied_index: getIndex() } }));
  await page.route("**/v1/fleet/status?*", (route) => route.fulfill({ json: { index: getIndex(), sites } }));
  await page.route("**/v1/history?*", (route) => route.fulfill({ json: buildHistory() }));
  await page.route("**/v1/scan?*", (route) => route.fulfill({ json: buildScanPage() }));
  await page.route("**/v1/watch?*", (route) => {
    const previousIndex = trackedIndex;
    [trackedIndex, step] = [getIndex(), 0];
    return route.fulfill({ body: `{"index":${previousIndex}}\n{"index":${trackedIndex}}\n` });
  });
  await page.route("**/v1/fleet/wait?*", async (route) => {
    const share = spreadSteps[step++] ?? 1;
    const behind = sites.filter((site, index) => site.state !== "current" || hashNumber(index) > share);
    await new Promise((resolve) => setTimeout(resolve, 75));
    await route.fulfill({ json: { complete: false, site_count: sites.length, reached_count: sites.length - behind.length, behind_names: behind.map((site) => site.name) } });
  });
}
