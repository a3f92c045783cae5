// Moving the range: live, pinned and paused.

import { adjust, rangeLengths, route } from "./route.js";
import { ask, isPaused, setPaused } from "./store.js";

export const windowMillis = 10_000;

/** How far the cluster's clock is ahead of the browser's. */
let skew = 0;
let lastClock = "";
/** Whether it was the pause that pinned the range. */
let pausedFromLive = false;

/** Returns the cluster's status, and sets the clock by it. */
export function clusterStatus() {
  const status = ask("status", {}, { every: 5000, aside: "header", pausable: false });
  if (status && status.clock !== lastClock && Date.parse(status.clock) > 0) {
    [lastClock, skew] = [status.clock, Date.parse(status.clock) - Date.now()];
  }
  return status;
}

/** Returns the end of the window that the cluster's clock is in. */
export const now = () => Math.ceil((Date.now() + skew) / windowMillis) * windowMillis;

/** Returns the range that an answer really covers, or else the one asked for. @param {Partial<api.Coverage>} [answer] */
export function pinned(answer) {
  if (!answer?.from || !answer.to) return { to: route.to ?? now(), seconds: route.seconds };
  const to = Date.parse(answer.to);
  return { to, seconds: (to - Date.parse(answer.from)) / 1000 };
}

/** Follows the clock again, at the nearest of the usual lengths. */
export function goLive() {
  const distance = (/** @type {number} */ seconds) => Math.abs(seconds - route.seconds);
  setPaused(false);
  adjust({ to: null, at: undefined, seconds: rangeLengths.toSorted((a, b) => distance(a) - distance(b))[0] });
}

/** Makes the range end at a time. At or past the present, it goes live. @param {number} to */
export function moveTo(to) {
  const aligned = Math.round(to / windowMillis) * windowMillis;
  pausedFromLive = false;
  if (aligned >= now()) {
    if (route.to !== null) goLive();
  } else if (aligned !== route.to && aligned > route.seconds * 1000) {
    adjust({ to: aligned, at: undefined }, "move");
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
  moveTo((route.to ?? now()) + Math.sign(share) * Math.max(Math.abs(share) * route.seconds * 1000, windowMillis));
}

/**
 * Freezes the page, or lets it go on. A pause also pins the range, so that links
 * followed meanwhile are about the same time.
 * @param {Partial<api.Coverage>} [shown]
 */
export function togglePause(shown) {
  if (isPaused()) {
    if (pausedFromLive) goLive();
    else setPaused(false);
    return;
  }
  pausedFromLive = route.to === null;
  setPaused(true);
  if (pausedFromLive) adjust(pinned(shown));
}
