// Replaces the API's responses with those of an invented fleet of 1,000 sites.

const siteCounts = {
  "asia-east": 170, "asia-south": 120, europe: 220, "south-america": 90, "us-east": 220, "us-west": 180,
};
const firstIndex = 48_210_000;
const commitsPerMillisecond = 2;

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
  const staleness = { staleness_ms: Math.round(stalenessMs) };
  const report = {
    name, version: "synthetic fleet", ready: true, term: 7, history: 1, applied_index: firstIndex, ...staleness,
    child_count: 4, disk: { used_bytes: 4.1e9, free_bytes: 31e9 },
  };
  const address = `${name}.example:7400`;
  return { name, role, region, address, state: "current", ...staleness, report_age_ms: 200, report };
}

/** @param {number} deadSiteCount */
function buildSites(deadSiteCount) {
  const voters = ["us-east", "us-east", "us-west", "europe", "europe"].map((region, index) =>
    buildSite(`voter-${index + 1}`, "voter", region, 61 + 23 * index),
  );
  const replicas = Object.entries(siteCounts)
    .flatMap(([region, length]) =>
      Array.from({ length }, (_, index) => [`${region}-${String(index + 1).padStart(3, "0")}`, region]),
    )
    .map(([name, region], index) =>
      buildSite(name, "replica", region, hashNumber(index) > 0.975 ? 1400 : 150 + 400 * hashNumber(index)),
    );
  const markBehind = (/** @type {number} */ index, /** @type {string} */ reason, /** @type {number} */ lagMs) => {
    Object.assign(replicas[index], { state: "behind", reason, staleness_ms: lagMs, failing_for_ms: lagMs });
    return Object.assign(replicas[index].report, { staleness_ms: lagMs, applied_index: firstIndex - lagMs });
  };
  [0.82, 0.55, 0.31].forEach((share, index) => {
    const [total, rate] = [1.5e9, 21e6];
    markBehind(548 + index, "catching up", 2_400_000).catchup = {
      phase: "snapshot", done_bytes: share * total, total_bytes: total, bytes_per_second: rate,
      seconds_left: ((1 - share) * total) / rate,
    };
  });
  markBehind(214, "31% packet loss from parent asia-south-007", 4200);
  replicas[7].report.alarms = ["render of edge:/block.map has failed for 2m0s: its reload command fails"];
  for (const site of replicas.slice(400 - deadSiteCount, 400)) {
    Object.assign(site, { state: "unreachable", reason: "no response", failing_for_ms: 840_000 });
  }
  return [...voters, ...replicas];
}

/** @returns {HistoryPage} */
function buildHistory() {
  /** @type {[string, string, string[]][]} */
  const changes = [
    ["Block a credential-stuffing range", "abuse-bot", ["block/192.0.2.0/24"]],
    ["Move shop.example to pool 8", "deploy", ["routes/shop.example/"]],
    ["Raise the checkout rate limit", "on-call", ["limits/checkout"]],
    ["Drain pool 3 for maintenance", "deploy", ["routes/blog.example/", "routes/docs.example/"]],
  ];
  const entries = changes.map(([message, author, keys], index) => ({
    index: firstIndex - index, time: new Date().toISOString(), message, author, keys,
    put_count: keys.length, delete_count: 0, delete_range_count: 0,
  }));
  return { entries, next_index: firstIndex - entries.length };
}

/** @returns {KeyPage} */
function buildKeyPage() {
  const items = ["api", "assets", "auth", "blog", "checkout", "docs", "images", "search", "shop"].map((host, index) => {
    const value = JSON.stringify({ pool: `pool-${index}`, timeout_ms: 500 * (1 + (index % 4)) });
    const key = btoa(`routes/${host}.example/`);
    return { key_base64: key, preview_base64: btoa(value), value_size: value.length, mod_index: firstIndex };
  });
  return { index: firstIndex, items, has_previous: false, has_next: true };
}

/**
 * @param {import("playwright-core").Page} page
 * @param {number} deadSiteCount
 */
export async function serveSyntheticFleet(page, deadSiteCount) {
  const sites = buildSites(deadSiteCount);
  const startMs = Date.now();
  const getIndex = () => firstIndex + commitsPerMillisecond * (Date.now() - startMs);
  const writes = { available: true, reachable_voters: 5, voter_count: 5, needed_voters: 3, message: "" };
  /** @type {Record<string, () => object>} */
  const responses = {
    "status?": () => ({ ...sites[0].report, applied_index: getIndex() }),
    "fleet/status?reuse=true": () => ({ leader: "voter-1", writes, sites }),
    "fleet/status?reuse=true&role=voter": () => ({ leader: "voter-1", writes, sites: sites.slice(0, 5) }),
    "history?*": buildHistory,
    "keys?*": buildKeyPage,
  };
  for (const [pattern, buildResponse] of Object.entries(responses)) {
    await page.route(`**/v1/${pattern}`, (route) => route.fulfill({ json: buildResponse() }));
  }
}
