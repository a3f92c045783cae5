// All that chooses a view is in the page's address, so any view can be shared.

import { redraw } from "./dom.js";
import { iso } from "./format.js";

/**
 * @typedef {object} Place
 * @property {string} [view] calls (if left out), changes, blast, hops, explain or status.
 * @property {string} [service]
 * @property {string} [caller] With callee, the edge to explain.
 * @property {string} [callee]
 * @property {string} [address]
 * @property {string} [at] The instant at which to ask about the address.
 * @property {string} [network] The address's; every one that has leased it, if left out.
 * @property {string} [depth] Of the blast radius.
 * @property {string} [base] How many seconds earlier the range to compare with lies.
 */

/**
 * @typedef {object} Lens What stays the same from place to place.
 * @property {number} seconds The length of the range.
 * @property {number | null} to Its end in Unix milliseconds, or null to follow the clock.
 * @property {string[]} hide Services to leave out of tables.
 */

/** @typedef {Place & Lens} Route */

const placeKeys = /** @type {const} */ (["view", "service", "caller", "callee", "address", "network", "at", "depth", "base"]);
const defaultSeconds = 300;
const maxSeconds = 366 * 86400;

export const rangeLengths = [60, defaultSeconds, 900, 3600, 6 * 3600, 86400, 7 * 86400, 30 * 86400];

/** @returns {Route} */
function parse() {
  const params = new URLSearchParams(location.search);
  const to = Date.parse(params.get("to") ?? "");
  const length = (to - Date.parse(params.get("from") ?? "")) / 1000 || parseInt(params.get("since") ?? "");
  /** @type {Route} */
  const parsed = {
    seconds: length > 0 ? Math.min(Math.ceil(length), maxSeconds) : defaultSeconds,
    to: to > 0 ? to : null,
    hide: params.getAll("hide"),
  };
  for (const key of placeKeys) parsed[key] = params.get(key) || undefined;
  return parsed;
}

/** The route on show. */
export let route = parse();

/** Returns the address of this page with some of its route changed. @param {Partial<Route>} change */
export function here(change) {
  const next = { ...route, ...change };
  const params = new URLSearchParams();
  for (const key of placeKeys) {
    if (next[key]) params.set(key, next[key]);
  }
  if (next.to !== null) {
    params.set("from", iso(next.to - next.seconds * 1000));
    params.set("to", iso(next.to));
  } else if (next.seconds !== defaultSeconds) {
    params.set("since", `${next.seconds}s`);
  }
  for (const name of next.hide) params.append("hide", name);
  // Colons are legal here, and a time is easier to read with them.
  return `${location.pathname}?${params}`.replaceAll("%3A", ":").replace(/\?$/, "");
}

/** Returns the address of another place, seen through the same lens. @param {Partial<Route>} place */
export function link(place) {
  return here({ ...Object.fromEntries(placeKeys.map((key) => [key, undefined])), ...place });
}

/** Names the place on show, whatever the lens. */
export const placeName = () => JSON.stringify(placeKeys.map((key) => route[key]));

/** Goes to an address, as following a link does. @param {string} href */
export function go(href) {
  history.pushState(null, "", href);
  follow();
}

/** Changes the route without adding to the browser's history. @param {Partial<Route>} change */
export function adjust(change) {
  history.replaceState(null, "", here(change));
  follow();
}

function follow() {
  route = parse();
  redraw();
}

addEventListener("popstate", follow);

/** Returns the API's parameters for a range. @param {Pick<Lens, "seconds" | "to">} [lens] */
export function range({ seconds, to } = route) {
  return to === null ? { since: `${seconds}s` } : { from: iso(to - seconds * 1000), to: iso(to) };
}
