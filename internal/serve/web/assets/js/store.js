// Views call ask() while they are drawn, and get the latest answer if there is one.
// The store fetches what was asked for, keeps it fresh, and forgets the rest.

import { redraw } from "./dom.js";
import { route } from "./route.js";
import { noteSession, signIn, signInAt, signInUnasked, signOut } from "./session.js";

/**
 * @typedef {object} Slot One question, and what has come of it.
 * @property {string} url
 * @property {string} aside What it is for, if it only supports the page. The warnings of the others go at the top.
 * @property {boolean} pausable
 * @property {boolean} heavy The node computes few such questions at once, and refuses those that wait long.
 * @property {number} every The least milliseconds from one answer to the next request.
 * @property {number} cost How many milliseconds the quicker of its last two answers took, if it is heavy. One stall says nothing of the next.
 * @property {number} [took] Those of the last.
 * @property {number} kept How many milliseconds the node had kept its last answer. Only a busy node keeps them for long.
 * @property {number} refusals How many times in a row the node was too busy for it.
 * @property {any} [answer]
 * @property {string} [answered] The url that the answer is to.
 * @property {number} answeredAt
 * @property {number} dueAt When to ask again, or -Infinity if the url has yet to be asked.
 * @property {string} [error]
 * @property {AbortController} [request]
 */

/** @typedef {Record<string, string | string[] | number | boolean | undefined>} Params */

export const quick = 2000;
export const slow = 10_000;
/** A range of more seconds than this costs more to read, and barely changes in 2 s. */
const longRange = 3600;
/** These questions follow the reader's choice of regions. */
const regionalPaths = ["edges", "hops", "series", "blast", "changes", "explain"];
const heavyPaths = ["series", "blast", "changes"];
/** A heavy question rests this many times as long as it took, so that one page does not keep a small node busy. */
const rests = { main: 3, aside: 10 };
/** As the Retry-After of a node that is busy. It doubles with each refusal. */
const busyRetry = 1000;
const requestTimeout = 15_000;
const noAnswer = "The node that serves this page does not answer.";
/** An answer that is this much overdue is called old, as the cluster does after 5 s. */
const grace = 5000;
/** An answer may stay on show, dimmed, while one that differs only in these is fetched. */
const lensParams = ["from", "to", "since", "base_from", "base_to", "limit", "shares", "points", "by"];
const tokenKey = "leasemap.token";

/** @type {Map<string, Slot>} */
let slots = new Map();
/** @type {Map<string, Slot>} */
let asked = new Map();
let paused = false;
/** Set for the one drawing in which a pause pins the range: the answers on show already fit it. */
let keepAnswers = false;

/** Why the cluster wants a token or a sign-in, or "" if it doesn't. */
export let tokenWanted = "";

/**
 * @template {keyof Answers} Path
 * @param {Path} path
 * @param {Params} params
 * @param {{every?: number, aside?: string, pausable?: boolean}} [options] An aside names a question that only supports the page.
 * @returns {Answers[Path] | undefined}
 */
export function ask(path, params, { every = quick, aside = "", pausable = true } = {}) {
  const regions = regionalPaths.includes(path) ? { caller_region: route.caller_region, callee_region: route.callee_region } : {};
  const pairs = Object.entries({ ...params, ...regions, ...teamParams(path, params) }).filter(([, value]) => value !== undefined).flatMap(([name, values]) => [values].flat().map((value) => [name, String(value)]));
  const url = `v1/${path}?${new URLSearchParams(pairs)}`;
  // So may a filtered answer, while the filter is typed.
  const key = JSON.stringify([path, aside, pairs.filter(([name]) => !lensParams.includes(name)).map((pair) => (pair[0] === "match" ? pair[0] : pair))]);
  const slot = slots.get(key) ?? asked.get(key) ?? { url, aside, pausable, heavy: false, every, cost: 0, kept: 0, refusals: 0, answeredAt: 0, dueAt: -Infinity };
  if (slot.url !== url) {
    if (keepAnswers && slot.answered === slot.url) slot.answered = url;
    else slot.dueAt = -Infinity;
    slot.url = url;
  }
  const long = Boolean(params.since ?? params.from) && route.seconds > longRange;
  slot.every = long ? Math.max(every, slow) : every;
  slot.heavy = long || heavyPaths.includes(path) || `${params.caller}${params.callee}${params.service}`.includes("*");
  asked.set(key, slot);
  return slot.answer;
}

/** The reader's choice of team and tier is about the services that an answer lists. @param {string} path @param {Params} params */
function teamParams(path, { caller, callee, id, service }) {
  if (path === "outages") return id || service ? {} : { callee_team: route.team, callee_tier: route.tier };
  if (path === "blast") return { team: route.team, tier: route.tier };
  const side = callee ? "caller" : "callee";
  return regionalPaths.includes(path) && !caller !== !callee ? { [`${side}_team`]: route.team, [`${side}_tier`]: route.tier } : {};
}

/** Returns a service's team and tier, if an answer on show has them. @param {string} service @returns {{team?: string, tier?: string} | undefined} */
export const labelsOf = (service) => [...slots.values()].find((slot) => Object.hasOwn(slot.answer?.service_labels ?? {}, service))?.answer.service_labels[service];

/** Returns why an aside of the drawing under way got no answer, if it failed. @param {string} aside */
export const failureOf = (aside) => [...asked.values()].find((slot) => slot.aside === aside)?.error;

/** Ends a drawing: drops the questions that it did not ask, and sends those that are due. */
export function fetchAsked() {
  for (const [key, slot] of slots) {
    if (!asked.has(key)) slot.request?.abort();
  }
  [slots, asked, keepAnswers] = [asked, new Map(), false];
  // Nothing is asked without a token or a sign-in, so no answer may stay on show.
  if (tokenWanted) slots.clear();
  const refreshing = (/** @type {Slot} */ slot) => !(paused && slot.pausable && slot.answer) && !document.hidden;
  // A question has one request at a time, so that scrubbing or a slow node can't pile them up.
  const due = [...slots.values()].filter((slot) => !slot.request && (slot.dueAt === -Infinity || (refreshing(slot) && performance.now() >= slot.dueAt)));
  due.sort((a, b) => a.dueAt - b.dueAt || Number(Boolean(a.aside)) - Number(Boolean(b.aside)));
  // The heavy ones take turns, or on a small node they would time out behind each other.
  for (const slot of due) {
    if (!slot.heavy || ![...slots.values()].some((other) => other.heavy && other.request)) load(slot);
  }
}

let watched = { subject: "", state: false };

/** Asks everything again at once if something's state has changed since the last drawing. @param {string} subject @param {boolean} state */
export function refreshOn(subject, state) {
  if (watched.subject === subject && watched.state !== state) {
    for (const slot of slots.values()) slot.dueAt = Math.min(slot.dueAt, performance.now());
  }
  watched = { subject, state };
}

/** @param {Slot} slot */
const restOf = (slot) => Math.max(slot.every, rests[slot.aside ? "aside" : "main"] * slot.cost, Math.min(slot.kept, slow));

/** A heavy question may have to wait for each of the others. @param {Slot} slot */
function isOverdue(slot) {
  const wait = slot.heavy ? [...slots.values()].reduce((sum, other) => sum + other.cost, 0) : 0;
  return performance.now() - slot.answeredAt > restOf(slot) + wait + grace;
}

/** Reports whether an answer on show should have been replaced by now. @param {object} answer */
export const isOutdated = (answer) => [...slots.values()].some((slot) => slot.answer === answer && (slot.error || (!paused && isOverdue(slot))));

/** @param {Slot} slot */
async function load(slot) {
  const [{ url }, began] = [slot, performance.now()];
  const request = (slot.request = new AbortController());
  let busy = false;
  try {
    const got = await get(url, AbortSignal.any([request.signal, AbortSignal.timeout(requestTimeout)]));
    if (slot.error === noAnswer) askAgainAfterSilence();
    const took = performance.now() - began;
    Object.assign(slot, got, { answered: url, answeredAt: performance.now(), error: undefined, took, cost: slot.heavy ? Math.min(took, slot.took ?? took) : 0 });
  } catch (error) {
    busy = error instanceof Refusal && error.busy;
    // A busy node is no news while the answer on show is still fresh.
    if (!request.signal.aborted && !(busy && slot.answered === url && !isOverdue(slot))) {
      slot.error = error instanceof Refusal ? error.message : noAnswer;
      // An old answer may stay only if it is to this question, and the page will say that it is old.
      if (slot.answered !== url || slot.aside) slot.answer = slot.answered = undefined;
    }
  }
  slot.request = undefined;
  slot.refusals = busy ? slot.refusals + 1 : 0;
  if (slot.url === url) slot.dueAt = performance.now() + (busy ? Math.min(busyRetry * 2 ** (slot.refusals - 1), slow) : restOf(slot));
  redraw();
}

/** The node is back, so what it left unanswered is no longer news of it. */
function askAgainAfterSilence() {
  for (const slot of slots.values()) {
    if (slot.error === noAnswer) Object.assign(slot, { error: undefined, dueAt: Math.min(slot.dueAt, performance.now()) });
  }
}

class Refusal extends Error {
  /** @param {string} message @param {number} status */
  constructor(message, status) {
    super(message);
    this.busy = status === 429;
  }
}

/** Decodes a body, and marks an answer that is no longer fresh. @param {Response} response @param {number} sent */
async function read(response, sent) {
  const text = await response.text();
  const why = whyStale(text, response.headers.get("Leasemap-Fresh-Ms"), sent);
  // Go writes an empty list as null, and no answer has any other null.
  const body = JSON.parse(text, (key, value) => (why && key === "latest" && value?.rate !== undefined ? undefined : value ?? []));
  if (why) {
    body.stale = true;
    body.warnings.unshift({ code: "stale", message: `${why} What to do: Don't rely on what is absent or has stopped. If this lasts, open the map at another node.` });
  }
  return body;
}

/**
 * Says why an answer that left its node fresh can't be taken as such, if so. Nodes whose clocks are all
 * behind can't tell, so an answer is fresh only if it is by this device's clock too.
 * @param {string} text @param {string | null} freshMillis @param {number} sent
 */
function whyStale(text, freshMillis, sent) {
  if (freshMillis === null) return "";
  if (performance.now() - sent > Number(freshMillis)) return "This answer was slow to arrive, so flows from over 5 s ago may be missing.";
  const age = (Date.now() - Date.parse(/"as_of":"([^"]*)"/.exec(text)?.[1] ?? "")) / 1000;
  return age > 5 ? `By this device's clock, flows from the last ${Math.round(age)} s may be missing. Either it is fast, or the cluster's is behind.` : "";
}

/** @param {string} url @param {AbortSignal} signal */
async function get(url, signal) {
  const [token, sent] = [sessionStorage.getItem(tokenKey), performance.now()];
  const response = await fetch(url, { signal, cache: "no-store", headers: token ? { Authorization: `Bearer ${token}` } : {} });
  const body = await read(response, sent);
  noteSession(response);
  if (response.ok) return { answer: body, kept: 1000 * (Number(response.headers.get("Age")) || 0) };
  // A slow refusal of an earlier token says nothing about the one in use.
  const current = token === sessionStorage.getItem(tokenKey);
  if (current && (response.status === 401 || (response.status === 403 && token))) {
    const need = signInAt ? "Sign in to see the map." : "This cluster needs its read token.";
    tokenWanted = token ? "That token was refused. The map needs the read token." : need;
    if (!token) signInUnasked();
  }
  throw new Refusal(body.error?.message ?? response.statusText, response.status);
}

/** Keeps a token until the tab is closed. @param {string} token */
export function useToken(token) {
  sessionStorage.setItem(tokenKey, token);
  tokenWanted = "";
  slots.clear();
  redraw();
}

/** Signs in, and forgets any token, which would be sent in place of the session. */
export function useSignIn() {
  sessionStorage.removeItem(tokenKey);
  signIn();
}

/** Signs out, and forgets the answers on show. */
export async function leave() {
  await signOut();
  slots.clear();
  redraw();
}

export const isPaused = () => paused;

/** Stops or restarts all refreshing. @param {boolean} pause */
export function setPaused(pause) {
  paused = keepAnswers = pause;
  for (const slot of slots.values()) {
    if (!pause) slot.dueAt = -Infinity;
    else if (slot.pausable && slot.answer && slot.answered === slot.url) slot.request?.abort();
  }
  redraw();
}

/** Sums up the questions of the drawing under way, for the top of the page. */
export function standing() {
  const all = tokenWanted ? [] : [...asked.values()];
  const main = all.filter((slot) => !slot.aside);
  const shown = main.filter((slot) => slot.answer);
  const overdue = shown.filter((slot) => !paused && isOverdue(slot));
  // A pause leaves only the question that it does not stop to tell that the node has gone.
  const errors = [...new Set(all.filter((slot) => !slot.aside || !slot.pausable).flatMap((slot) => slot.error ?? []))];
  return {
    /** @type {Partial<api.Coverage>[]} */
    answers: shown.map((slot) => slot.answer),
    errors,
    /** The question that no pause stops has waited too long. */
    hung: all.some((slot) => !slot.pausable && slot.answer && isOverdue(slot)),
    /** The asides that failed for some other reason. The search box tells of its own. */
    missing: all.flatMap(({ aside, error }) => (error && !errors.includes(error) && aside !== "search" ? { aside, error } : [])),
    /** The age in seconds of the oldest answer that should have been replaced by now, or 0. */
    age: Math.max(0, ...overdue.map((slot) => (performance.now() - slot.answeredAt) / 1000)),
    loading: main.some((slot) => slot.answered !== slot.url && !slot.error),
  };
}
