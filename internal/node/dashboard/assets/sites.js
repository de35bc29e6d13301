// The grid of sites, and the details of the selected one.

import { createElement, getElement, getInput, updateChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./format.js";

const freshLimitMs = 1000;
// Up to this many sites, the cells are large.
const sparseSiteCount = 100;
const legend = {
  fresh: "≤ 1 s",
  delayed: "≤ 3 s",
  stale: "Behind",
  "catching-up": "Catching up",
  unreachable: "Unreachable",
  "fresh waiting": "Commit unconfirmed",
};

/** @type {Map<string, HTMLButtonElement>} */
const cellsByName = new Map();
/** @type {Site[]} */
let sites = [];
/** The names and regions for which the cells were built. */
let layoutKey = "";
let selectedName = "";

/**
 * Returns the CSS class of a site's state, as of its report.
 * @param {Site} site
 */
export function classifySite(site) {
  if (site.state === "unreachable") return "unreachable";
  if (site.state === "behind") return site.report?.catchup ? "catching-up" : "stale";
  return (site.report?.staleness_ms ?? Infinity) <= freshLimitMs ? "fresh" : "delayed";
}

/**
 * Returns a button that selects a site.
 * @param {Site} site
 * @param {string} className
 * @param {string} label
 */
export function createSiteButton(site, className, label) {
  const button = createElement("button", className, label);
  button.dataset.site = site.name;
  return button;
}

export function initializeSites() {
  const entries = Object.entries(legend).map(([state, label]) => createElement("span", "", createElement("span", `cell ${state}`), label));
  updateChildren("legend", entries);
  getInput("site-filter").addEventListener("input", updateCells);
  document.addEventListener("click", (event) => {
    const name = event.target instanceof HTMLElement && event.target.dataset.site;
    if (!name) return;
    selectedName = name === selectedName ? "" : name;
    updateCells();
    renderDetails();
    getElement("site-details").scrollIntoView({ block: "nearest" });
  });
}

/** @param {Site[]} allSites voters included */
export function renderSites(allSites) {
  sites = allSites;
  const replicas = sites.filter((site) => site.role === "replica");
  /** @type {Map<string, Site[]>} */
  const regions = new Map([...new Set(replicas.map(getRegion))].sort().map((region) => [region, []]));
  for (const site of replicas) regions.get(getRegion(site))?.push(site);

  const key = JSON.stringify(replicas.map((site) => [site.name, site.region]));
  if (key !== layoutKey) {
    layoutKey = key;
    buildGrid(regions);
  }
  const counters = getElement("regions").querySelectorAll(".number");
  [...regions.values()].forEach((members, index) => {
    counters[index].textContent = `${members.filter((site) => site.state === "current").length} / ${members.length}`;
  });
  updateCells();
  renderDetails();
}

/** @param {Set<string>} names the sites that have not confirmed the tracked commit */
export function markWaitingSites(names) {
  for (const [name, cell] of cellsByName) cell.classList.toggle("waiting", names.has(name));
}

/** @param {Site} site */
function getRegion(site) {
  return site.region ?? "No region";
}

/** @param {Map<string, Site[]>} regions */
function buildGrid(regions) {
  cellsByName.clear();
  const groups = [...regions].map(([region, members]) => {
    const cells = createElement("div", "cells");
    for (const site of members) cellsByName.set(site.name, cells.appendChild(createSiteButton(site, "cell", "")));
    const heading = createElement("div", "heading", createElement("h3", "small clipped", region), createElement("span", "muted small number"));
    return createElement("div", "", heading, cells);
  });
  const grid = getElement("regions");
  grid.classList.toggle("sparse", cellsByName.size <= sparseSiteCount);
  grid.replaceChildren(...(groups.length > 0 ? groups : [createElement("p", "muted", "The roster has no sites.")]));
}

function updateCells() {
  const filter = getInput("site-filter").value.trim().toLowerCase();
  for (const site of sites) {
    const cell = cellsByName.get(site.name);
    if (!cell) continue;
    const isExcluded = !site.name.toLowerCase().includes(filter);
    cell.className = `cell ${classifySite(site)}${cell.classList.contains("waiting") ? " waiting" : ""}`;
    cell.classList.toggle("excluded", isExcluded);
    cell.classList.toggle("selected", site.name === selectedName);
    cell.title = `${site.name}: ${site.reason ?? formatDuration(site.report?.staleness_ms)}`;
    // In a large fleet, the keyboard reaches a cell through the filter.
    cell.tabIndex = isExcluded || (filter === "" && cellsByName.size > sparseSiteCount) ? -1 : 0;
  }
}

function renderDetails() {
  const site = sites.find((candidate) => candidate.name === selectedName);
  getElement("site-details").hidden = !site;
  if (!site) return;
  const fields = [["State", site.reason ? `${site.state}: ${site.reason}` : site.state], ["Address", site.address], ...listReportFields(site)];
  updateChildren("site-details", [
    createElement("div", "heading", createElement("h3", "", site.name), createSiteButton(site, "", "Close")),
    createElement("dl", "", ...fields.flatMap(([label, value]) => [createElement("dt", "muted", label), createElement("dd", "", value)])),
  ]);
}

/** @param {Site} site */
function listReportFields({ report, report_age_ms }) {
  if (!report) return [["Last report", "none"]];
  const parents = report.parents?.map((parent) => `${parent.name} (${formatDuration(parent.round_trip_ms)}, ${Math.round(100 * parent.loss)}% loss)`);
  return [
    ["Last report", `${formatDuration(report_age_ms)} ago`],
    ["Staleness then", formatDuration(report.staleness_ms)],
    ["Applied index", String(report.applied_index)],
    ["Parents", parents?.join(", ") ?? "none"],
    ["Children", formatCount(report.child_count)],
    ["Disk", report.disk.error ?? `${formatBytes(report.disk.used_bytes)} used, ${formatBytes(report.disk.free_bytes)} free`],
    ["Version", report.version ?? "unknown"],
    ...(report.alarms ?? []).map((alarm) => ["Alarm", alarm]),
  ];
}
