// The timeline: traffic over twice the range, which stretches of it can still
// change, and the range itself as a handle to drag.

import { extent, plot, rates } from "./chart.js";
import { h, redraw } from "./dom.js";
import { clock, rate, span } from "./format.js";
import { range, route } from "./route.js";
import { ask, quick } from "./store.js";
import { goLive, moveTo, now, step } from "./time.js";

/** @type {Record<api.WindowState, string>} */
const meanings = {
  final: "Final: these windows never change again.",
  settled: "Settled: their leases are complete, but flows may still be added.",
  open: "Open: late leases may still move their flows.",
};

/** @type {Record<string, () => void>} */
const keys = {
  ArrowLeft: () => step(-1 / 30),
  ArrowRight: () => step(1 / 30),
  PageDown: () => step(-1),
  PageUp: () => step(1),
  End: goLive,
};

const maxTicks = 7;
const tickGaps = [10, 30, 60, 120, 300, 600, 1800, 3600, 3 * 3600, 12 * 3600, 86400, 3 * 86400, 10 * 86400, 30 * 86400];

/** How many pixels the pointer may stray in a click. */
const clickSlop = 3;

/** The scale stands still during a drag, or the handle would slip from the pointer.
 * @type {{x: number, to: number, scaleEnd: number, moved: boolean, gesture: string} | null} */
let drag = null;

/** Returns the end of the scale, or null if it follows the clock. */
function scaleEnd() {
  if (drag) return drag.scaleEnd;
  if (route.to === null) return null;
  const end = route.to + route.seconds * 500;
  return end < now() ? end : null;
}

/** Draws requests above flows, each against its own peak. @param {string} where @param {{caller?: string, callee?: string}} ends */
export function timeline(where, ends) {
  const scale = { seconds: 2 * route.seconds, to: scaleEnd() };
  const answer = ask("series", { ...ends, ...range(scale), points: 120, limit: 1 }, { every: 2 * quick, aside: "timeline" });
  const to = answer ? Date.parse(answer.to) : (scale.to ?? now());
  const from = answer ? Date.parse(answer.from) : to - scale.seconds * 1000;
  const end = route.to ?? to;
  const start = end - route.seconds * 1000;
  const counts = (/** @type {"flows" | "failed" | "requests" | "errors"} */ measure) => answer?.points.map((p, i) => (p[measure] ?? 0) + (answer.relays?.[measure]?.[i] ?? 0)) ?? [];
  const drawn = answer && !answer.partial;
  const all = [
    { unit: "Requests", bad: "errors", points: drawn ? rates(answer, counts("requests"), counts("errors"), true) : [] },
    { unit: "Flows", bad: "failed", points: drawn ? rates(answer, counts("flows"), counts("failed")) : [] },
  ];
  const busy = all.filter(({ points }) => points.some((p) => p.rate > 0));
  const shown = busy.length > 0 ? busy : all.slice(1);
  return h("section.timeline", {},
    h("div.caption", {},
      shown.map(({ unit, bad, points }, i) =>
        h("span", { key: unit }, i > 0 && "Below: ", `${unit} ${where}`, busy.length > 0 && ` · peak ${rate(Math.max(...points.map((p) => p.rate)))}/s`,
          points.some((p) => p.failed > 0) && h("span.failure", {}, ` · filled: ${bad}`),
          answer?.partial && " · not drawn, as some data can't be reached")),
      h("span.key", {}, Object.entries(meanings).map(([state, meaning]) => h("span", { title: meaning }, h("i", { class: state }), state))),
      h("span.range", {}, span(start, end))),
    h("div.track", {
      role: "slider", tabindex: 0, "aria-label": "End of the range", "aria-valuetext": span(start, end),
      "aria-valuemin": from, "aria-valuemax": to, "aria-valuenow": end, onkeydown, ...dragHandlers(from, to, end),
    },
    shown.map(({ unit, points }) => h("div.traffic", { key: unit, class: unit.toLowerCase() }, plot(points))),
    h("div.stretches", {}, stretches(answer?.windows ?? [], from, to)),
    h("div.handle", { style: extent(start, end, from, to) })),
    h("div.ticks", { "aria-hidden": "true" }, ticks(from, to)));
}

/** Labels round times. @param {number} from @param {number} to */
function ticks(from, to) {
  const gap = 1000 * (tickGaps.find((seconds) => to - from <= seconds * 1000 * maxTicks) ?? 180 * 86400);
  // The caption has the day, and ticks within an hour of each other have no room for it.
  const label = (/** @type {number} */ time) => clock(time).slice(gap > 3600_000 ? 0 : -8, gap < 60_000 ? undefined : -3);
  const first = Math.ceil(from / gap) * gap;
  return Array.from({ length: Math.floor((to - first) / gap) + 1 }, (_, i) => first + i * gap).map((time) =>
    h("span", { key: time, style: { left: extent(time, time, from, to).left } }, label(time)));
}

/** @param {api.Window[]} windows @param {number} from @param {number} to */
function stretches(windows, from, to) {
  const place = (/** @type {api.Window} */ first, /** @type {api.Window} */ last) =>
    extent(Date.parse(first.start), Date.parse(last.end), from, to);
  const kinds = windows.map((w) => (w.unwatched ? "unwatched" : w.state));
  const firsts = windows.filter((_, i) => kinds[i] !== kinds[i - 1]);
  const lasts = windows.filter((_, i) => kinds[i] !== kinds[i + 1]);
  return [
    firsts.map((first, i) => first.unwatched
      ? h("div.stretch.unwatched", { style: place(first, lasts[i]), title: "No probe watched this time." }, h("span", {}, "not watched"))
      : h("div.stretch", { class: first.state, style: place(first, lasts[i]), title: meanings[first.state] }, h("span", {}, first.state))),
    windows.filter((w) => w.notices.length > 0).map((w) =>
      h("div.noticed", { style: place(w, w), title: w.notices.map((n) => n.message).join("\n") })),
  ];
}

/** @param {KeyboardEvent} event */
function onkeydown(event) {
  if (!Object.hasOwn(keys, event.key) || event.altKey || event.metaKey) return;
  event.preventDefault();
  keys[event.key]();
}

/** Dragging moves the range, and a click makes it end there. @param {number} from @param {number} to @param {number} end */
function dragHandlers(from, to, end) {
  const track = (/** @type {Event} */ event) => /** @type {HTMLElement} */ (event.currentTarget);
  /** @param {PointerEvent} event @param {number} x */
  const timeFrom = (event, x) => ((event.clientX - x) / track(event).clientWidth) * (to - from);
  const release = () => {
    drag = null;
    redraw();
  };
  return {
    /** @param {PointerEvent} event */
    onpointerdown(event) {
      if (event.button !== 0) return;
      track(event).setPointerCapture(event.pointerId);
      drag = { x: event.clientX, to: end, scaleEnd: to, moved: false, gesture: `drag ${event.timeStamp}` };
    },
    /** @param {PointerEvent} event */
    onpointermove(event) {
      if (!drag || (!drag.moved && Math.abs(event.clientX - drag.x) <= clickSlop)) return;
      drag.moved = true;
      moveTo(drag.to + timeFrom(event, drag.x), drag.gesture);
    },
    /** @param {PointerEvent} event */
    onpointerup(event) {
      if (drag && !drag.moved) moveTo(from + timeFrom(event, track(event).getBoundingClientRect().left));
      release();
    },
    onpointercancel: release,
  };
}
