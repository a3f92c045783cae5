// Keyboard shortcuts. A control names its own key in aria-keyshortcuts, or in
// data-row-key if it belongs to a row, so a key always does what a click would.

import { h } from "./dom.js";
import { step } from "./time.js";

const shortcuts = [
  ["/", "Search"],
  ["1 2 3 4", "Calls, changes, blast radius, hops"],
  ["j k", "Next and previous row"],
  ["Enter", "Go to the row's service"],
  ["e", "Explain the row's edge"],
  ["x", "Hide the row's service"],
  ["[ ]", "Earlier and later"],
  ["p", "Pause and resume"],
  ["l", "Back to live"],
  ["c", "Copy a link to this view and time"],
  ["s", "Cluster status"],
  ["t", "Light or dark"],
];

/** @type {Record<string, () => void>} */
const actions = {
  j: () => moveFocus(1),
  k: () => moveFocus(-1),
  "[": () => step(-1 / 5),
  "]": () => step(1 / 5),
};

/** @param {number} by */
function moveFocus(by) {
  const rows = [...document.querySelectorAll("main tbody tr:has(a)")];
  const current = rows.findIndex((row) => row.contains(document.activeElement));
  rows[Math.max(current + by, 0)]?.querySelector("a")?.focus();
}

/** @param {KeyboardEvent} event */
export function onShortcut(event) {
  const target = /** @type {HTMLElement} */ (event.target);
  if (event.ctrlKey || event.metaKey || event.altKey || event.key.length !== 1 || target.matches("input, select")) return;
  const key = CSS.escape(event.key);
  const control = target.closest("tr")?.querySelector(`[data-row-key="${key}"]`) ?? document.querySelector(`[aria-keyshortcuts="${key}"]`);
  if (control instanceof HTMLInputElement) control.focus();
  else if (control instanceof HTMLElement) control.click();
  else if (Object.hasOwn(actions, event.key)) actions[event.key]();
  else return;
  event.preventDefault();
}

export function shortcutHelp() {
  return h("div.help", { id: "help", popover: "auto" },
    h("h2", {}, "Keyboard"),
    h("dl", {}, shortcuts.map(([keys, does]) => [h("dt", {}, keys.split(" ").map((key) => h("kbd", {}, key))), h("dd", {}, does)])));
}
