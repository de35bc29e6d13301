// Data that the page keeps fetching. Each view renders from these, and holds no data of its own.

import { sessionEvents } from "./api.js";

// A hidden tab shows only its title.
const hiddenPauseMs = 20_000;

/** Receives "change" when any resource has a new value or error. */
export const resourceEvents = new EventTarget();

let isSignedOut = false;
sessionEvents.addEventListener("unauthenticated", () => (isSignedOut = true));

/** @type {Set<object>} The resources that have no result for their query yet. */
const loading = new Set();

export function isAnyLoading() {
  return loading.size > 0;
}

/** @template T */
export class Resource {
  /** @type {T | undefined} The last value for the current query. It outlives a failed refresh. */
  value;
  /** Why the last refresh failed, or "". */
  error = "";
  /** When the request for value started, and when the one in progress did, by performance.now(). */
  valueTimeMs = 0;
  /** @type {number | undefined} */
  pendingSinceMs;

  /** @type {string | undefined} */
  #query;
  /** Numbers the requests, so that a slow response cannot replace a newer one. */
  #requestNumber = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;
  #fetchValue;
  #computePauseMs;
  #isHealthSource;

  /**
   * @param {() => Promise<T>} fetchValue
   * @param {(durationMs: number) => number} computePauseMs given the duration of the last request
   * @param {{isHealthSource?: boolean}} [options] isHealthSource keeps the rate in a hidden tab, for its title
   */
  constructor(fetchValue, computePauseMs, { isHealthSource = false } = {}) {
    this.#isHealthSource = isHealthSource;
    this.#fetchValue = fetchValue;
    this.#computePauseMs = computePauseMs;
    document.addEventListener("visibilitychange", () => document.hidden || this.#refresh());
  }

  /**
   * Starts over if query has changed. Fetching stops while it is undefined.
   * @param {string | undefined} query identifies what fetchValue would return
   */
  follow(query) {
    if (query === this.#query) return;
    [this.#query, this.value, this.error] = [query, undefined, ""];
    if (query === undefined) loading.delete(this);
    else loading.add(this);
    this.#refresh();
  }

  get isLoading() {
    return loading.has(this);
  }

  async #refresh() {
    clearTimeout(this.#timer);
    const requestNumber = ++this.#requestNumber;
    if (this.#query === undefined || isSignedOut) return;
    const startMs = (this.pendingSinceMs = performance.now());
    const [outcome] = await Promise.allSettled([this.#fetchValue()]);
    if (requestNumber !== this.#requestNumber) return;
    this.pendingSinceMs = undefined;
    loading.delete(this);
    if (outcome.status === "fulfilled") [this.value, this.valueTimeMs, this.error] = [outcome.value, startMs, ""];
    else this.error = outcome.reason.message;
    const pauseMs = this.#computePauseMs(performance.now() - startMs);
    const minPauseMs = document.hidden && !this.#isHealthSource ? hiddenPauseMs : 0;
    this.#timer = setTimeout(() => this.#refresh(), Math.max(pauseMs, minPauseMs));
    resourceEvents.dispatchEvent(new Event("change"));
  }
}
