// The bar at the top of every page: search, time, sharing and the cluster's health.

import { h, redraw } from "./dom.js";
import { clock, duration } from "./format.js";
import { picker } from "./parts.js";
import { adjust, here, link, rangeLengths, route } from "./route.js";
import { searchBox } from "./search.js";
import { isPaused } from "./store.js";
import { endAt, goLive, now, pinned, timeField, togglePause } from "./time.js";
import { shortfall } from "./views/status.js";

const themeKey = "leasemap.theme";
const toastMillis = 6000;

/** @type {{url: string, copied: boolean} | null} */
let shared = null;
let toastTimer = 0;

/**
 * @param {{search: boolean, ranged: boolean}} has
 * @param {api.Status | undefined} status
 * @param {Partial<api.Coverage>[]} answers Those on show.
 * @param {boolean} cutOff The page has no current answer.
 */
export function header(has, status, answers, cutOff) {
  return h("header.bar", {},
    h("a.brand", { href: link({ to: null }) }, h("img", { src: "assets/icon.svg", alt: "" }), "leasemap"),
    has.search && searchBox(),
    has.ranged && h("div.controls.when", {}, timeControls(answers, cutOff)),
    h("div.controls", {},
      health(cutOff ? undefined : status),
      h("button.round", { key: "theme", onclick: switchTheme, title: "Light or dark", "aria-label": "Light or dark", "aria-keyshortcuts": "t" }, h("i.contrast")),
      h("button.round", { key: "help", popovertarget: "help", title: "Keyboard", "aria-label": "Keyboard", "aria-keyshortcuts": "?" }, "?")),
    shared && h("div.toast", { role: "status" },
      shared.copied ? "Copied a link to this view and time:" : "Copy this link to this view and time:", h("code", { id: "shared" }, shared.url)));
}

/** Says "live" only of a page that has all the news. @param {Partial<api.Coverage>[]} answers @param {boolean} cutOff */
function modeOf(answers, cutOff) {
  // Pausing pins the range too, so a live page is never paused.
  if (route.to !== null) return isPaused() ? "paused" : "pinned";
  if (cutOff) return "waiting";
  const warned = (/** @type {string} */ code) => answers.some((answer) => answer.warnings?.some((warning) => warning.code === code));
  return ["stale", "partial"].find(warned) ?? (["no_flow_sources", "sources_silent", "sources_behind"].some(warned) ? "behind" : "live");
}

/** @param {Partial<api.Coverage>[]} answers @param {boolean} cutOff */
function timeControls(answers, cutOff) {
  const lengths = [...new Set([...rangeLengths, route.seconds])].sort((a, b) => a - b);
  const [mode, shown] = [modeOf(answers, cutOff), answers.find((answer) => answer.from)];
  // All of these are always there, so that none moves from under the pointer.
  return [
    h("span.mode", { class: mode }, mode),
    picker("Length of the range", route.seconds, lengths.map((s) => [s, `${duration(s)} to`]), (value) => adjust({ seconds: Number(value) })),
    timeField({ id: "end", value: route.to === null ? "" : clock(route.to), "aria-label": "End of the range, in UTC", title: "UTC" }, route.to ?? now(), endAt),
    h("button", { key: "live", onclick: goLive, disabled: route.to === null, "aria-keyshortcuts": "l" }, "Go live"),
    h("button.pause", { key: "pause", onclick: () => togglePause(shown), "aria-keyshortcuts": "p" }, isPaused() ? "Resume" : "Pause"),
    h("button", { key: "share", onclick: () => share(shown), "aria-keyshortcuts": "c" }, "Copy link"),
  ];
}

/** @param {api.Status} [status] */
function health(status) {
  const state = !status ? "unknown" : (status.healthy ? "healthy" : "unhealthy");
  const lack = status?.healthy && shortfall(status);
  return h("a.health", { href: link({ view: "status" }), class: lack ? "silent" : state, title: "The state of leasemap's own nodes and sources, and not of your services", "aria-keyshortcuts": "s" },
    lack ? lack.short : [h("span", {}, "Map "), state]);
}

/** @param {Partial<api.Coverage>} [shown] */
async function share(shown) {
  const url = location.origin + here(pinned(shown));
  let copied = true;
  try {
    await navigator.clipboard.writeText(url);
  } catch {
    copied = false; // The browser may refuse; the link is shown either way.
  }
  shared = { url, copied };
  clearTimeout(toastTimer);
  toastTimer = setTimeout(() => {
    shared = null;
    redraw();
  }, copied ? toastMillis : 3 * toastMillis);
  redraw();
}

/** Applies the theme that the reader chose, if not the system's. */
export function applyTheme() {
  document.documentElement.style.colorScheme = localStorage.getItem(themeKey) ?? "";
}

function switchTheme() {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  if (localStorage.getItem(themeKey)) localStorage.removeItem(themeKey);
  else localStorage.setItem(themeKey, system === "dark" ? "light" : "dark");
  applyTheme();
}
