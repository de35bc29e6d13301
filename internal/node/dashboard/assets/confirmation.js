// Which nodes serve an index. The evidence is that of `--wait`, so it covers followers and renderers.

import { fetchJSON } from "./api.js";
import { getLiveReport } from "./cluster.js";

// A wait returns at once if every node has the index. Otherwise the next refresh continues it.
const waitTimeout = "300ms";
// More names might not fit in the URL of a wait.
const maxNamedSiteCount = 100;

/**
 * Returns those of nodes that have not confirmed index, each with the followers that have not.
 *
 * A result lists only the nodes that are behind, so a node that a wait does not select would pass for confirmed.
 * The waits therefore select by name, which no change of a label affects. A wait omits a node in maintenance, which may
 * still serve its old state, so a second one names each such node.
 * @param {Site[]} nodes
 * @param {number} index
 * @param {{render_prefix?: string}} [parameters]
 * @returns {Promise<Site[]>}
 */
export async function fetchUnconfirmedNodes(nodes, index, parameters = {}) {
  /** @type {(selection: Record<string, string>) => Promise<{behind: Site[], maintenance?: string[]}>} */
  const fetchWait = (selection) =>
    fetchJSON("fleet/wait", { index: String(index), timeout: waitTimeout, ...selection, ...parameters });
  const selectors = [...new Set(nodes.map((node) => `site=${node.site ?? node.name}`))];
  const selectsAll = selectors.length > maxNamedSiteCount || nodes.some((node) => node.role === "voter");
  const first = nodes.some((node) => !node.maintenance)
    ? await fetchWait({ only: selectsAll ? "" : selectors.join(",") })
    : { behind: [], maintenance: nodes.map((node) => node.name) };
  const behind = [...first.behind];
  const exemptNames = nodes.map((node) => node.name).filter((name) => first.maintenance?.includes(name));
  while (exemptNames.length > 0) {
    behind.push(...(await fetchWait({ site: exemptNames.splice(0, maxNamedSiteCount).join(",") })).behind);
  }
  const names = new Set(nodes.map((node) => node.name));
  return behind.filter((node) => names.has(node.name));
}

/** @param {Site} node */
export function hasFollowers(node) {
  return Boolean(node.follower_count || node.follower_problem);
}

/**
 * Reports whether node and all its followers have index. The fleet's status omits the followers that are up to 3 s
 * behind, so only a wait can confirm those.
 * @param {Site} node
 * @param {number} index
 * @param {{index: number, unconfirmed: Map<string, Site>} | undefined} wait the result of a wait for the nodes
 */
export function hasConfirmedIndex(node, index, wait) {
  const hasIndex = (/** @type {Site} */ server) => (getLiveReport(server)?.applied_index ?? 0) >= index;
  if (!hasIndex(node)) return false;
  if (!hasFollowers(node)) return true;
  if (!wait || wait.index < index) return false;
  const unconfirmed = wait.unconfirmed.get(node.name);
  if (!unconfirmed) return true;
  const laggingFollowers = unconfirmed.followers ?? [];
  return index < wait.index && laggingFollowers.length > 0 && laggingFollowers.every(hasIndex);
}
