// Requests to the node that served the page.

const tokenKey = "epilog-token";
const siteHeader = "Epilog-Site";
// It exceeds the slowest request, that for a value of 16 MiB on a slow link.
const defaultTimeoutMs = 60_000;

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

/** @param {string | Uint8Array} value */
export function encodeParameter(value) {
  if (typeof value === "string") return encodeURIComponent(value);
  return Array.from(value, (byte) => `%${byte.toString(16).padStart(2, "0")}`).join("");
}

/**
 * @template T
 * @param {string} path relative to /v1/
 * @param {Record<string, string | Uint8Array>} [parameters]
 * @param {{body?: object, timeoutMs?: number, namesSite?: boolean}} [options] A body selects POST. namesSite adds the
 *   member "site" to the result: the site whose state that shows.
 * @returns {Promise<T>} The cause of a refusal's error is its code.
 */
export async function fetchJSON(path, parameters = {}, { body, timeoutMs = defaultTimeoutMs, namesSite } = {}) {
  const query = Object.entries(parameters).map(([name, value]) => `${name}=${encodeParameter(value)}`);
  const response = await fetch(`v1/${path}?${query.join("&")}`, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: {
      ...(hasToken() && { Authorization: `Bearer ${sessionStorage.getItem(tokenKey)}` }),
      ...(namesSite && { [siteHeader]: "?" }),
    },
    // The browser's cache would make a request wait for an equal one that hangs.
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok && namesSite) return { ...(await response.json()), site: response.headers.get(siteHeader) };
  if (response.ok) return response.json();
  if (response.status === 401) sessionEvents.dispatchEvent(new Event("unauthenticated"));
  const refusal = await response.json().catch(() => null);
  throw new Error(refusal?.error?.message ?? `HTTP status ${response.status}`, { cause: refusal?.error?.code });
}
