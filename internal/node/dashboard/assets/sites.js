// The grid of sites, and the details of the selected one.

import { fleetStatus, getLiveReport, getOverallState, listFollowerProblems, listSites } from "./cluster.js";
import { createElement, getElement, setIdentity, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatNote } from "./format.js";
import { createButtonLink, createLink, getParameter } from "./route.js";
import { showText } from "./text.js";

const freshLimitMs = 1000;
// Up to this many sites, the cells are large.
const sparseSiteCount = 100;
const legend = {
  fresh: "≤ 1 s",
  delayed: "≤ 3 s",
  stale: "Behind or alarm",
  "catching-up": "Catching up",
  unreachable: "Unreachable",
  unknown: "Unknown or in maintenance",
};

/**
 * Returns the CSS class of a site's state, as of its report.
 * @param {Site} site
 */
export function classifySite(site) {
  if (site.maintenance) return "unknown";
  if (!getLiveReport(site)) return site.state;
  if (site.state === "behind" && site.report?.catchup) return "catching-up";
  if (site.state === "behind" || site.report?.alarms || listFollowerProblems(site).length > 0) return "stale";
  return (site.staleness_ms ?? Infinity) <= freshLimitMs ? "fresh" : "delayed";
}

/** Returns a test of whether anything that describes a site has the text of the filter. */
export function createSiteFilter() {
  const filter = getParameter("filter")?.trim().toLowerCase() ?? "";
  return (/** @type {Site} */ site) => {
    const maintenance = site.maintenance ? ["In maintenance", formatNote(site.maintenance_note)] : [];
    const texts = [
      site.name, site.site, site.region, getOverallState(site), site.reason, getLiveReport(site)?.alarms, maintenance,
      listFollowerProblems(site), site.followers?.map((follower) => follower.name),
    ];
    return texts.flat().some((text) => text?.toLowerCase().includes(filter));
  };
}

export function renderSites() {
  const entries = Object.entries(legend).map(([state, label]) =>
    createElement("span", "", createElement("span", `cell ${state}`), label),
  );
  updateChildren("legend", entries);
  const sites = listSites(fleetStatus);
  const replicas = sites.filter((site) => site.role !== "voter");
  const isSparse = replicas.length <= sparseSiteCount;
  const getRegion = (/** @type {Site} */ site) => site.region ?? "No region";
  const groups = [...new Set(replicas.map(getRegion))].sort().map((region) =>
    createRegion(region, replicas.filter((site) => getRegion(site) === region), isSparse),
  );
  getElement("regions").classList.toggle("sparse", isSparse);
  updateChildren("regions", groups, sites.length > 0 ? "The roster has no sites." : "The sites have not been polled.");
  renderDetails(sites.find((site) => site.name === getParameter("site")));
}

/**
 * @param {string} region
 * @param {Site[]} members
 * @param {boolean} isSparse
 */
function createRegion(region, members, isSparse) {
  const [isIncluded, selectedName] = [createSiteFilter(), getParameter("site")];
  // In a large fleet, the keyboard reaches a cell through the filter.
  const isFocusable = isSparse || Boolean(getParameter("filter"));
  const cells = members.map((site) => {
    const cell = createLink({ site: site.name }, `cell ${classifySite(site)}`);
    cell.classList.toggle("excluded", !isIncluded(site));
    cell.classList.toggle("selected", site.name === selectedName);
    cell.title = `${site.name}: ${site.reason ?? site.follower_problem ?? site.state}`;
    cell.tabIndex = isFocusable && isIncluded(site) ? 0 : -1;
    return setIdentity(site.name, cell);
  });
  const isUnknown = members.some((site) => site.state === "unknown");
  const active = members.filter((site) => !site.maintenance);
  const currentCount = isUnknown ? "?" : active.filter((site) => getOverallState(site) === "current").length;
  const counter = createElement("span", "muted small number", `${currentCount} / ${active.length}`);
  const heading = createElement("div", "heading", createElement("h3", "small", showText(region)), counter);
  return setIdentity(region, createElement("div", "", heading, createElement("div", "cells", ...cells)));
}

/** @param {Site | undefined} site */
function renderDetails(site) {
  const name = getParameter("site");
  getElement("site-details").hidden = name === null || !fleetStatus.value;
  const heading = createElement("div", "heading", createElement("h3", "", showText(name ?? "")));
  heading.append(createButtonLink("Close", { site: null }));
  if (!site) {
    updateChildren("site-details", [heading, createElement("p", "muted", "The roster has no site of this name.")]);
    return;
  }
  const fields = [
    ["State", [getOverallState(site), site.reason ?? site.follower_problem].filter(Boolean).join(": ")],
    ["Failing for", site.failing_for_ms ? `at least ${formatDuration(site.failing_for_ms)}` : ""],
    ["Maintenance", site.maintenance ? formatNote(site.maintenance_note) || "on" : ""],
    ["Site", site.site === site.name ? "" : site.site ?? ""],
    ["Address", site.address],
    ["Followers", site.follower_count ? `${site.current_follower_count ?? 0} of ${site.follower_count} current` : ""],
    ...(site.followers ?? []).map((follower) => ["Follower", describeFollower(follower)]),
    ...listReportFields(site),
  ];
  const rows = fields.filter(([, value]) => value).flatMap(([label, value]) => [
    createElement("dt", "muted", label),
    createElement("dd", "", showText(value)),
  ]);
  updateChildren("site-details", [heading, createElement("dl", "", ...rows)]);
}

/** @param {Site} follower */
function describeFollower(follower) {
  const causes = [follower.reason, ...(getLiveReport(follower)?.alarms ?? [])].filter(Boolean);
  return `${follower.name} is ${follower.state}: ${causes.join("; ")}`;
}

/** @param {Site} site */
function listReportFields(site) {
  const report = getLiveReport(site);
  if (!report) return [["Last report", site.report ? `index ${site.report.applied_index}` : "none"]];
  const parents = report.parents?.map(
    (parent) => `${parent.name} (${formatDuration(parent.round_trip_ms)}, ${Math.round(100 * parent.loss)}% loss)`,
  );
  const { error, used_bytes: usedBytes, free_bytes: freeBytes } = report.disk;
  const links = (report.link ? [report.link] : []).map(
    (link) =>
      `receives ${formatBytes(link.receive_bytes_per_second)}/s, the log needs ` +
      `${formatBytes(link.log_bytes_per_second)}/s, ${Math.round(100 * link.loss)}% loss`,
  );
  const rendered = report.renderers?.filter((renderer) => !renderer.failure) ?? [];
  return [
    ["Staleness", formatDuration(report.staleness_ms)],
    ["Applied index", String(report.applied_index)],
    ...links.map((link) => ["Link", link]),
    ["Parents", parents?.join(", ") ?? "none"],
    ["Children", formatCount(report.child_count)],
    ["Disk", error ?? `${formatBytes(usedBytes)} used, ${formatBytes(freeBytes)} free`],
    ["Version", report.version ?? "unknown"],
    ...rendered.map((renderer) => ["Rendered", `${renderer.output} at index ${renderer.index}`]),
    ...(report.alarms ?? []).map((alarm) => ["Alarm", alarm]),
  ];
}
