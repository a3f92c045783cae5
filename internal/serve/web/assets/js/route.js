// All that chooses a view is in the page's address, so any view can be shared.

import { redraw } from "./dom.js";
import { duration, iso } from "./format.js";
import { parseLength, parseTime } from "./times.js";

/**
 * @typedef {object} Place
 * @property {string} [view] calls (if left out), changes, blast, hops, explain or status.
 * @property {string} [service]
 * @property {string} [outage] The id of one of the service's.
 * @property {string} [caller] With callee, the edge to explain.
 * @property {string} [callee]
 * @property {string} [address]
 * @property {string} [network] The address's; every one that has leased it, if left out.
 */

/**
 * @typedef {object} Options How a place is shown. They stay behind when the reader leaves it.
 * @property {string} [at] The instant at which to ask about the address.
 * @property {string} [depth] Of the blast radius.
 * @property {string} [through] The ranges and machines that its paths go on through, one a line.
 * @property {string} [distance] The one length of path to list.
 * @property {string} [by] What an edge's flows are broken down by.
 * @property {string} [team] Keeps only the services of a team; the next those of a tier.
 * @property {string} [tier]
 * @property {string} [match] The text in the filter box; the next two are those of a page that has two.
 * @property {string} [match_caller]
 * @property {string} [match_callee]
 * @property {string} [base] How many seconds earlier the range to compare with lies.
 * @property {string} [flow] The time of a flow that the edge had while it was unconfirmed; the next two are its ends.
 * @property {string} [src]
 * @property {string} [dst]
 */

/**
 * @typedef {object} Lens What stays the same from place to place.
 * @property {number} seconds The length of the range.
 * @property {number | null} to Its end in Unix milliseconds, or null to follow the clock.
 * @property {string[]} hide Services to leave out of tables.
 * @property {string} [caller_region] Keeps only the calls from a region; the next keeps those to one.
 * @property {string} [callee_region]
 */

/** @typedef {Place & Options & Lens} Route */

const placeKeys = /** @type {const} */ (["view", "outage", "service", "caller", "callee", "address", "network"]);
const keys = [...placeKeys, .../** @type {const} */ (["at", "depth", "through", "distance", "base", "by", "match", "match_caller", "match_callee", "flow", "src", "dst", "team", "tier"])];
const regionKeys = /** @type {const} */ (["caller_region", "callee_region"]);
const defaultSeconds = 300;
const maxSeconds = 366 * 86400;

export const depths = [1, 2, 3, 4, 5, 6, 7, 8];
export const windowSeconds = 10;
export const rangeLengths = [60, defaultSeconds, 900, 1800, 3600, 6 * 3600, 86400, 7 * 86400, 30 * 86400];

/** What was wrong with the link on show. @type {string[]} */
export let complaints = [];

/** An offset's "+" comes as a space if a link did not escape it. @param {string} time */
const withPlus = (time) => time.replace(/(?<=T[\d:.]+) (?=\d\d:?\d\d$)/, "+");

/**
 * Reads a number from a link, and complains if it can't.
 * @param {(text: string) => number} read @param {string} form
 */
const reader = (read, form) => (/** @type {URLSearchParams} */ params, /** @type {string} */ name) => {
  const text = params.get(name);
  if (text && !(read(text) > 0)) complaints.push(`${name}=${text} is not ${form}, so it was ignored.`);
  return text && read(text) > 0 ? read(text) : null;
};
const timeOf = reader((text) => parseTime(withPlus(text)), "a time such as 2027-01-05T03:00:00Z");
const lengthOf = reader(parseLength, "a length such as 90s, 5m, 24h or 7d");
const depthOf = reader((text) => depths.indexOf(Number(text)) + 1, `a number from 1 to ${depths.length}`);

/** Reads the range as the API does. @param {URLSearchParams} params */
function parseRange(params) {
  const [from, end, since] = [timeOf(params, "from"), timeOf(params, "to"), lengthOf(params, "since")];
  const to = end ?? (from && Math.ceil(Date.now() / 1000) * 1000);
  if (from && since) complaints.push("It has both from and since, so since was ignored.");
  const length = from && to ? (to - from) / 1000 : (since ?? defaultSeconds);
  if (length <= 0) complaints.push("Its range ends before it starts, so from was ignored.");
  if (length > maxSeconds) complaints.push(`Its range was cut to ${duration(maxSeconds)}.`);
  const step = to === null ? windowSeconds : 1;
  return length > 0 ? { seconds: Math.min(Math.ceil(length / step) * step, maxSeconds), to } : { seconds: defaultSeconds, to: end };
}

/** Keeps RFC 3339 as it is, since it may have nanoseconds. @param {URLSearchParams} params */
function instantOf(params) {
  const [text, time] = [withPlus(params.get("at") ?? ""), timeOf(params, "at")];
  if (time === null) return undefined;
  return /^[\d-]{10}T[\d:]{8}(\.\d+)?(Z|[+-]\d\d:\d\d)$/.test(text) ? text : iso(time);
}

/** @returns {Route} */
function parse() {
  const params = new URLSearchParams(location.search);
  complaints = [];
  /** @type {Route} */
  const parsed = { ...parseRange(params), hide: params.getAll("hide") };
  for (const key of [...keys, ...regionKeys]) parsed[key] = params.get(key) || undefined;
  parsed.at = instantOf(params);
  parsed.base = lengthOf(params, "base")?.toString();
  [parsed.depth, parsed.distance] = ["depth", "distance"].map((name) => depthOf(params, name)?.toString());
  return parsed;
}

/** The route on show. */
export let route = parse();

/** Returns the address of this page with some of its route changed. @param {Partial<Route>} change */
export function here(change) {
  const next = { ...route, ...change };
  const params = new URLSearchParams();
  for (const key of [...keys, ...regionKeys]) {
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
  return here({ ...Object.fromEntries(keys.map((key) => [key, undefined])), ...place });
}

/** Reports whether the reader has hidden a service, by its name or by a pattern. @param {string} service */
export const isHidden = (service) => route.hide.some((name) => fits(service, name.split("*")));

/** Reports whether a name is some pieces in order, with anything between them. @param {string} name @param {string[]} pieces */
function fits(name, [first, ...rest]) {
  const last = rest.pop();
  if (last === undefined) return name === first;
  let at = name.startsWith(first) ? first.length : -1;
  for (const piece of rest) at = at >= 0 && name.includes(piece, at) ? name.indexOf(piece, at) + piece.length : -1;
  return at >= 0 && name.slice(at).endsWith(last);
}

/** Names the place on show, whatever its options and the lens. */
export const placeName = () => JSON.stringify(placeKeys.map((key) => route[key]));

/**
 * @typedef {object} Visit What the reader did at one step of the browser's history, which Back brings back.
 * @property {Map<string, number>} opened How many more rows each table was asked for.
 * @property {number} scroll
 * @property {string} [focus] A selector of the link in a table that had the focus.
 * @property {string} [gesture]
 */

/** By the number that each step has as its state. @type {Map<number, Visit>} */
const visits = new Map();

/** @param {Partial<Visit>} [from] @returns {Visit} */
function currentVisit(from) {
  if (history.state === null) history.replaceState(Math.random(), "");
  const found = visits.get(history.state) ?? { ...from, opened: new Map(from?.opened), scroll: 0 };
  visits.set(history.state, found);
  return found;
}

export let visit = currentVisit();

/** Set by Back and Forward, until the page has been drawn far enough to scroll to where it was. */
let returning = false;

/** @param {boolean} loading Some of the page is yet to come. */
export function restoreVisit(loading) {
  if (returning) scrollTo(0, visit.scroll);
  if (returning && visit.focus) /** @type {HTMLElement | null} */ (document.querySelector(visit.focus))?.focus({ preventScroll: true });
  returning &&= loading;
}

/** Goes to an address, as following a link does. @param {string} href */
export function go(href) {
  history.pushState(null, "", href);
  follow();
}

/**
 * Changes the route as one step of the browser's history.
 * @param {Partial<Route>} change
 * @param {string} [gesture] Names a change that comes in runs, such as typing. A run is one step.
 */
export function adjust(change, gesture) {
  if (gesture && visit.gesture === gesture) history.replaceState(history.state, "", here(change));
  else history.pushState(null, "", here(change));
  follow({ opened: visit.opened, gesture });
}

/** Adds to the route from within a drawing, and makes no step of it. @param {Partial<Route>} change */
export function amend(change) {
  history.replaceState(history.state, "", here(change));
  route = { ...route, ...change };
}

function focusedLink() {
  const [group, href] = [document.activeElement?.closest(".group[id]"), document.activeElement?.getAttribute("href")];
  return group && href ? `#${CSS.escape(group.id)} a[href="${CSS.escape(href)}"]` : undefined;
}

/** @param {Partial<Visit>} [from] */
function follow(from) {
  if (!returning) [visit.scroll, visit.focus] = [scrollY, focusedLink()];
  [route, visit, returning] = [parse(), currentVisit(from), false];
  redraw();
}

history.scrollRestoration = "manual";
addEventListener("popstate", () => {
  follow();
  returning = true;
});

/**
 * Returns the API's parameters for a range. A live one counts the window under way as one of
 * its own, so that it is just as long as it says, and pinning it changes nothing.
 * @param {Pick<Lens, "seconds" | "to">} [lens]
 */
export function range({ seconds, to } = route) {
  return to === null ? { since: `${Math.max(seconds - windowSeconds, 0.001)}s` } : { from: iso(to - seconds * 1000), to: iso(to) };
}
