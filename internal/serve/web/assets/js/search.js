// The search box, for services and addresses.

import { h, redraw, typed } from "./dom.js";
import { count } from "./format.js";
import { addressIn } from "./parts.js";
import { go, link, route } from "./route.js";
import { ask, slow } from "./store.js";

/** @typedef {{text: string, note: string, href: string}} Match */
/** @typedef {{matches: Match[], footer: string}} Found */

const maxMatches = 8;
const hour = 3600;

let text = "";
let chosen = 0;
let focused = false;
/** Enter waits for the matches of what was typed, so a quick typist never lands on those of a prefix. */
let entered = false;
/** Stays on show until the next matches come. @type {Found} */
let lastFound = { matches: [], footer: "" };

/** @param {string} value */
function setText(value) {
  [text, chosen, entered] = [value, 0, false];
  redraw();
}

/** @param {string} name @param {string} note @returns {Match} */
const serviceMatch = (name, note) => ({ text: name, note, href: link({ service: name }) });

/** @param {string} query @returns {Found | undefined} */
function find(query) {
  if (!query) return { matches: [], footer: "" };
  const address = addressIn(query);
  if (address) {
    const href = link({ address, seconds: Math.max(route.seconds, hour) });
    return { matches: [{ text: address, note: "who held this address", href }], footer: "" };
  }
  const answer = ask("services", { q: query, limit: maxMatches }, { every: slow, aside: "search" });
  if (!answer) return undefined;
  if (answer.total === 0) {
    return { matches: answer.suggestions.map((name) => serviceMatch(name, "did you mean this?")), footer: "No service has that in its name." };
  }
  const more = answer.total - answer.services.length;
  return {
    matches: answer.services.map((s) => serviceMatch(s.name, s.role === "service" ? "" : s.role)),
    footer: more > 0 ? `${count(more)} more; keep typing` : "",
  };
}

/** @param {string} href */
function open(href) {
  setText("");
  go(href);
}

/** @param {KeyboardEvent} event @param {Match[]} matches */
function onKey(event, matches) {
  if (event.isComposing) return;
  if (event.key === "ArrowDown" || event.key === "ArrowUp") {
    event.preventDefault();
    chosen = (chosen + (event.key === "ArrowDown" ? 1 : -1) + matches.length) % matches.length || 0;
    redraw();
  } else if (event.key === "Enter" && text.trim()) {
    entered = true;
    redraw();
  } else if (event.key === "Escape") {
    setText("");
    /** @type {HTMLElement} */ (event.target).blur();
  }
}

/** @param {boolean} value */
const setFocused = (value) => () => {
  focused = value;
  redraw();
};

export function searchBox() {
  const found = find(text.trim());
  const { matches, footer } = (lastFound = found ?? lastFound);
  if (found && entered) {
    const { href } = matches[chosen] ?? serviceMatch(text.trim(), "");
    entered = false;
    queueMicrotask(() => open(href));
  }
  const listed = focused && (matches.length > 0 || footer !== "");
  return h("div.search", { role: "search" },
    h("input", {
      id: "search", value: text, placeholder: "Service or IP address", autocomplete: "off", spellcheck: "false",
      role: "combobox", "aria-label": "Service or IP address", "aria-autocomplete": "list", "aria-controls": "matches",
      "aria-expanded": String(listed), "aria-activedescendant": listed && `match-${chosen}`, "aria-keyshortcuts": "/",
      oninput: (/** @type {Event} */ event) => setText(typed(event)),
      onkeydown: (/** @type {KeyboardEvent} */ event) => onKey(event, matches),
      onfocus: setFocused(true), onblur: setFocused(false),
    }),
    h("kbd", { "aria-hidden": "true" }, "/"),
    // Pressing the mouse must not take the focus, or the list would close before the click.
    listed && h("div.matches", { id: "matches", role: "listbox", onmousedown: (/** @type {Event} */ event) => event.preventDefault() },
      matches.map((match, i) =>
        h("div.match", { id: `match-${i}`, role: "option", "aria-selected": String(i === chosen), onclick: () => open(match.href) },
          h("span.name", {}, match.text), h("span.note", {}, match.note))),
      footer && h("div.footer", {}, footer)));
}
