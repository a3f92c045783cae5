// The search box, for services and addresses.

import { addressesIn, looksLikeAddress } from "./addresses.js";
import { h, redraw, typed } from "./dom.js";
import { clock, count } from "./format.js";
import { breakable } from "./parts.js";
import { go, link, route } from "./route.js";
import { ask, failureOf, slow } from "./store.js";
import { atInstant, clusterClock, now } from "./time.js";
import { timesIn } from "./times.js";

/** @typedef {{text: string, note: string, href: string}} Match */
/** @typedef {{matches: Match[], footer: string, refused?: boolean}} Found */

const maxMatches = 8;
const longestName = 200;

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

/** The end of the range that a pasted line last chose. @type {number | null} */
let lineEnd = null;

/** A line's time is for that line alone, or a service that is dead now would look well. @param {Parameters<typeof link>[0]} place */
const linkTo = (place) => link({ ...(route.to === lineEnd || route.at ? { to: null } : {}), ...place });

/** @param {string} name @param {string} note @returns {Match} */
const serviceMatch = (name, note) => ({ text: name, note, href: linkTo({ service: name }) });

/** Offers the addresses in a text, at each of its times. @param {string} query @returns {Found} */
function addressMatches(query) {
  const addresses = addressesIn(query).slice(0, maxMatches);
  const times = addresses.length > 0 ? timesIn(query, clusterClock()) : [];
  const past = times.filter((t) => !t.unread && t.time <= now());
  const logged = times.find((t) => t.unread) ?? past.at(0) ?? times.at(0);
  const offer = (/** @type {string} */ note, when = {}) => addresses.map((address) => ({ text: address, note, href: linkTo({ address, ...when }) }));
  if (!logged) {
    const more = addresses.length > 0 && (/\s/.test(query) || query.length > addresses[0].length + "[]:65535".length);
    return { matches: offer("who held this address"), footer: more ? "No time was found in this text, so the answer is for the end of the range." : "" };
  }
  if (logged.unread) return { matches: [], footer: `“${logged.unread}” can be read in several ways. Write the line's time as 2027-01-06 15:04:05 -05:00.`, refused: true };
  const time = `${clock(logged.time)} UTC`;
  if (logged.time > now()) return { matches: [], footer: `The line's time, ${time}, is yet to come. Put its offset after it, such as +02:00.`, refused: true };
  const notes = [times.length > 1 && "The line has several times. Choose that of the call.", past.some((t) => !t.zoned) && "The line names no zone, so its time is read as UTC."];
  return { matches: past.flatMap((t) => offer(`who held it at ${clock(t.time)} UTC`, atInstant(t.time))).slice(0, 2 * maxMatches), footer: notes.filter(Boolean).join(" ") };
}

/** Offers the namespace that several matches share. @param {string} query @param {string[]} names */
function namespaceMatch(query, names) {
  const namespace = names[0].slice(0, names[0].indexOf("/") + 1);
  const shared = namespace.toLowerCase().startsWith(query.toLowerCase()) && names.filter((name) => name.startsWith(namespace)).length > 1;
  return shared ? [serviceMatch(`${namespace}*`, "all of them at once")] : [];
}

/** @param {string} query @returns {Found | undefined} */
function find(query) {
  const pasted = addressMatches(query);
  const addresses = pasted.matches;
  // A service's name may have an address in it, but a bare address or a line of text is no name.
  if (!query || pasted.refused || (addresses.length > 0 && (/[\s"]|^[\d.:]+$/.test(query) || query.length > longestName))) return pasted;
  if (query.includes("*")) return { matches: [serviceMatch(query, "every service that matches"), ...addresses], footer: "" };
  const answer = ask("services", { q: query, limit: maxMatches }, { every: slow, aside: "search" });
  if (!answer) {
    const failure = failureOf("search");
    return failure ? { matches: addresses, footer: `The search failed: ${failure}`, refused: true } : undefined;
  }
  const lacking = answer.warnings.find((warning) => warning.code === "partial")?.message ?? "";
  if (answer.total > 0) {
    const more = answer.total - answer.services.length;
    const services = answer.services.map((s) => serviceMatch(s.name, s.role === "service" ? "" : s.role));
    return {
      matches: [...services, ...namespaceMatch(query, answer.services.map((s) => s.name)), ...addresses],
      footer: [more > 0 && `${count(more)} more; keep typing`, lacking].filter(Boolean).join(". "),
    };
  }
  if (addresses.length > 0) return pasted;
  if (looksLikeAddress(query)) return { matches: [], footer: "That is not a valid IP address.", refused: true };
  return { matches: answer.suggestions.map((name) => serviceMatch(name, "did you mean this?")), footer: lacking || "No service has that in its name." };
}

/** @param {string} href */
function open(href) {
  setText("");
  go(href);
  lineEnd = route.at ? route.to : null;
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
  [focused, entered] = [value, false];
  redraw();
};

export function searchBox() {
  const found = find(text.trim());
  const { matches, footer, refused } = (lastFound = found ?? lastFound);
  if (found && entered) {
    const match = matches[chosen] ?? (!refused && serviceMatch(text.trim(), ""));
    entered = false;
    if (match) queueMicrotask(() => open(match.href));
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
          h("span.name", {}, breakable(match.text)), h("span.note", {}, match.note))),
      footer && h("div.footer", { class: refused && "caveat", role: refused && "alert" }, footer)));
}
