// Moving the range: live, pinned and paused.

import { h } from "./dom.js";
import { iso } from "./format.js";
import { adjust, rangeLengths, route, windowSeconds } from "./route.js";
import { ask, isPaused, setPaused } from "./store.js";
import { parseTime } from "./times.js";

const windowMillis = windowSeconds * 1000;

/** How far the cluster's clock is ahead of the browser's. */
let skew = 0;
let lastClock = "";
/** Whether it was the pause that pinned the range. */
let pausedFromLive = false;

/** Returns the cluster's status, and sets the clock by it. */
export function clusterStatus() {
  const status = ask("status", {}, { every: 5000, aside: "cluster's status", pausable: false });
  if (status && status.clock !== lastClock && Date.parse(status.clock) > 0) {
    [lastClock, skew] = [status.clock, Date.parse(status.clock) - Date.now()];
  }
  return status;
}

export const clusterClock = () => Date.now() + skew;

/** Returns the end of the window that the cluster's clock is in. */
export const now = () => Math.ceil(clusterClock() / windowMillis) * windowMillis;

/** Returns the end of the range on show. @param {Partial<api.Coverage>} [answer] */
export const pinned = (answer) => ({ to: route.to ?? (answer?.to ? Date.parse(answer.to) : now()) });

/** Returns the change of route that asks about an instant. The range follows it, if it has to. @param {number} time */
export function atInstant(time) {
  const end = route.to ?? now();
  const inRange = time <= end && time >= end - route.seconds * 1000;
  return { at: iso(time), to: inRange ? route.to : Math.min(time + route.seconds * 500, now()) };
}

/** Follows the clock again, at the nearest of the usual lengths. */
export function goLive() {
  const distance = (/** @type {number} */ seconds) => Math.abs(seconds - route.seconds);
  setPaused(false);
  adjust({ to: null, at: undefined, seconds: rangeLengths.toSorted((a, b) => distance(a) - distance(b))[0] });
}

/** Makes the range end at a time. At or past the present, it goes live. @param {number} to @param {string} [gesture] As for adjust. */
export function moveTo(to, gesture) {
  const aligned = Math.round(to / windowMillis) * windowMillis;
  pausedFromLive = false;
  if (aligned >= now()) {
    if (route.to !== null) goLive();
  } else if (aligned !== route.to && aligned > route.seconds * 1000) {
    adjust({ to: aligned, at: undefined }, gesture);
  }
}

/** Makes the range end just where the reader said, or follow the clock. @param {number | null} to */
export function endAt(to) {
  pausedFromLive = false;
  if (to === null) goLive();
  else adjust({ to, at: undefined });
}

/** Moves the range by a share of its length, and by a window at least. @param {number} share */
export function step(share) {
  moveTo((route.to ?? now()) + Math.sign(share) * Math.max(Math.abs(share) * route.seconds * 1000, windowMillis), "step");
}

/**
 * Freezes the page, or lets it go on. A pause also pins the range, so that links
 * followed meanwhile are about the same time.
 * @param {Partial<api.Coverage>} [shown]
 */
export function togglePause(shown) {
  if (isPaused()) {
    setPaused(false);
    if (pausedFromLive) adjust({ to: null, at: undefined });
    return;
  }
  pausedFromLive = route.to === null;
  setPaused(true);
  if (pausedFromLive) adjust(pinned(shown));
}

/**
 * A field for a time. It acts only on Enter or on leaving it, so half a time is never taken.
 * Once left, it shows the time in use and not one that was refused.
 * @param {import("./dom.js").Props & {value: string}} props
 * @param {number} near A time that lacks its day is the nearest to this.
 * @param {(time: number | null) => void} choose Gets null for an empty field, or "now".
 */
export function timeField(props, near, choose) {
  /** @param {(field: HTMLInputElement) => void} act */
  const handler = (act) => (/** @type {Event} */ event) => act(/** @type {HTMLInputElement} */ (event.target));
  const onchange = handler((field) => {
    const time = /^\s*(now)?\s*$/i.test(field.value) ? null : parseTime(field.value, clusterClock(), near);
    if (time === null || (time > 0 && time <= now())) choose(time);
    else field.setCustomValidity("Give a past time, such as 18:19:24 (in UTC), 3m, or one copied from a log.");
    if (field === document.activeElement) field.reportValidity();
  });
  const oninput = handler((field) => field.setCustomValidity(""));
  const onblur = handler((field) => {
    if (field === document.activeElement) return; // The reader has only gone to another window.
    field.value = props.value;
    field.setCustomValidity("");
  });
  return h("input.time", { placeholder: "now", autocomplete: "off", spellcheck: "false", onchange, oninput, onblur, ...props });
}
