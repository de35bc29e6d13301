// Requests to the node that served the page.

const tokenKey = "epilog-token";
// It exceeds the slowest endpoint, a history page, on a busy node.
const requestTimeoutMs = 15_000;

/** Receives "unauthenticated" when the node refuses the token, or the lack of one. */
export const sessionEvents = new EventTarget();

export function hasToken() {
  return sessionStorage.getItem(tokenKey) !== null;
}

/**
 * Stores or forgets the token. The reload drops all data of the previous one.
 * @param {string | null} token
 */
export function switchToken(token) {
  if (token === null) sessionStorage.removeItem(tokenKey);
  else sessionStorage.setItem(tokenKey, token);
  location.reload();
}

/**
 * @param {string} path relative to /v1/
 * @param {Record<string, string>} parameters
 * @param {AbortSignal} signal
 */
async function sendRequest(path, parameters, signal) {
  const headers = new Headers(hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` } : {});
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, { headers, signal });
  if (response.ok) return response;
  if (response.status === 401) sessionEvents.dispatchEvent(new Event("unauthenticated"));
  const body = await response.json().catch(() => null);
  throw new Error(body?.error?.message ?? `HTTP status ${response.status}`);
}

/**
 * @template T
 * @param {string} path
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<T>}
 */
export async function fetchJSON(path, parameters = {}) {
  return (await sendRequest(path, parameters, AbortSignal.timeout(requestTimeoutMs))).json();
}

/**
 * Returns the node's index once it differs from knownIndex. isLive reports that the
 * node applied it just now.
 * @param {number} knownIndex
 * @param {string} prefix any prefix that the token may read
 */
export async function waitForCommit(knownIndex, prefix) {
  const controller = new AbortController();
  try {
    const response = await sendRequest("watch", { prefix, progress_only: "true" }, controller.signal);
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    let isLive = false;
    for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
      const lines = (partialLine + chunk.value).split("\n");
      partialLine = lines.pop() ?? "";
      for (const line of lines) {
        /** @type {{index: number, error?: {message: string}}} */
        const { index, error } = JSON.parse(line);
        if (error) throw new Error(error.message);
        if (index !== knownIndex) return { index, isLive };
        isLive = true;
      }
    }
    throw new Error("the node closed the watch");
  } finally {
    controller.abort();
  }
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
