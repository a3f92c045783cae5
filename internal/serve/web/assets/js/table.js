// Ranked tables. However many rows there are, only a few are drawn, and the table
// says how many are not.

import { h, redraw, typed } from "./dom.js";
import { count } from "./format.js";
import { adjust, isHidden, placeName, route, visit } from "./route.js";
import { teamButtons } from "./teams.js";
import { isPaused, setPaused } from "./store.js";

/** @import {Child, Props} from "./dom.js" */

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {string} [kind] The class of its cells.
 * @property {(row: Row) => Child} cell
 */

/**
 * @template Row
 * @typedef {object} Table
 * @property {string} id Unique on the page.
 * @property {string} title
 * @property {Child} [note]
 * @property {boolean} [doubtful] Its rows may not be real calls.
 * @property {boolean} [alarming] Its rows are calls that fail.
 * @property {boolean} [striking] Its rows are news.
 * @property {boolean} [stacked] On a phone its cells go under each other, since several are long.
 * @property {Column<Row>[]} columns
 * @property {Row[]} rows Best first.
 * @property {number} [total] How many rows exist, if the answer holds only some.
 * @property {number} [tally] The number beside the title, if it is not that of the rows.
 * @property {number} [first] How many rows to draw until asked for more. With none, the table is one line.
 * @property {(row: Row) => string} key
 * @property {(row: Row) => string} [service] The service by which a row is hidden.
 * @property {(row: Row) => number} [weight] What the rows are ranked by, if they should hold still.
 * @property {(row: Row) => Props} [props]
 */

const tones = /** @type {const} */ (["doubtful", "alarming", "striking"]);
/** A name with more letters than this gets the room of the state's word, where room is short. */
const longName = 32;
const firstRows = 12;
const moreRows = 50;
/** Rows to fetch beyond those drawn: "show more" needs no wait, and an answer stays near 40 KB. */
const spareRows = 150;
/** A row passes the one above it only when it is this many times as heavy. */
const overtake = 1.25;

/** The keys of each table's rows as last drawn, and the place that had those tables. @type {Map<string, string[]>} */
let orders = new Map();
let orderedAt = "";

/** Returns how many rows fill any table of this place, allowing for those that the reader hid. */
export const rowsWanted = () => 2 * firstRows + route.hide.length + Math.max(0, ...visit.opened.values());

/** Returns the limit to ask the API for. It grows in steps, so that opening a fold asks nothing again. */
export const rowLimit = () => 2 * firstRows + spareRows * Math.ceil((rowsWanted() - 2 * firstRows + moreRows) / spareRows);

/** @typedef {"match" | "match_caller" | "match_callee"} Filter */

/** Returns the API's parameter for a filter box. @param {Filter} id */
export const filterText = (id) => route[id]?.trim() || undefined;

/** @param {Filter} id @param {string} label */
export function filterBox(id, label) {
  const oninput = (/** @type {Event} */ event) => adjust({ [id]: typed(event) }, id);
  return h("input.filter", { type: "search", placeholder: label, "aria-label": label, maxlength: 80, value: route[id] ?? "", oninput });
}

/** Reports whether the reader has asked for more of a table. @param {string} id */
export const isOpen = (id) => (visit.opened.get(id) ?? 0) > 0;

/** @param {string} id @param {number} extra */
const show = (id, extra) => () => {
  const limit = rowLimit();
  visit.opened.set(id, extra);
  if (isPaused() && rowLimit() !== limit) setPaused(false); // The answers on show are about to be replaced.
  redraw();
};

/** Draws a table under its title, unless it has no rows at all. @template Row @param {Table<Row>} spec */
export function table(spec) {
  const { id, service } = spec;
  const total = Math.max(spec.total ?? 0, spec.rows.length);
  if (total === 0) return null;
  const room = (spec.first ?? firstRows) + (visit.opened.get(id) ?? 0);
  const kept = spec.rows.filter((row) => !service || !isHidden(service(row)));
  const rows = steady(spec, kept.slice(0, room + moreRows)).slice(0, room);
  const long = rows.some((row) => service && service(row).length > longName);
  const muted = spec.rows.length - kept.length;
  return h("section.group", { key: id, id, class: tones.find((tone) => spec[tone]) },
    h("h3", {}, spec.title, h("span.tally", {}, count(spec.tally ?? total)), h("span.note", {}, spec.note),
      spec.first === 0 && h("button.plain", { onclick: show(id, room ? 0 : firstRows), "aria-expanded": String(room > 0) }, room ? "Fold" : "Show")),
    room > 0 && [
      h("table", { "aria-label": spec.title, class: spec.stacked ? "stacked" : long && "long" },
        h("thead", {}, h("tr", {}, spec.columns.map((c) => h("th", { scope: "col", class: c.kind }, c.title)))),
        h("tbody", {}, rows.map((row) =>
          h("tr", { key: spec.key(row), ...spec.props?.(row) }, spec.columns.map((c) => h("td", { class: c.kind, "data-title": spec.stacked && c.title }, c.cell(row),
            service && c.kind === "subject" && teamButtons(service(row)))))))),
      footer(id, total - rows.length, muted),
    ]);
}

/** Folds likely ghosts into one line. @template Row @param {Omit<Table<Row>, "title">} spec */
export const ghostTable = (spec) => table({ ...spec, title: "Likely ghosts", note: "of addresses that changed hands", doubtful: true, first: 0 });

/**
 * Orders rows so that a live update does not shuffle them: near equals keep their
 * places, and nothing passes anything while the pointer or the focus is in the table.
 * @template Row @param {Table<Row>} spec @param {Row[]} rows
 */
function steady({ id, key, weight }, rows) {
  if (orderedAt !== placeName()) [orderedAt, orders] = [placeName(), new Map()];
  if (!weight || route.to !== null) return rows;
  const before = new Map(orders.get(id)?.map((name, i) => [name, i]));
  const place = (/** @type {Row} */ row) => before.get(key(row)) ?? before.size;
  const ordered = rows.toSorted((a, b) => place(a) - place(b));
  if (!document.querySelector(`#${id} tbody:is(:hover, :focus-within)`)) {
    for (let i = 1; i < ordered.length; i++) {
      const row = ordered[i];
      const bar = weight(row) / (before.has(key(row)) ? overtake : 1);
      const above = ordered.findIndex((other, j) => j === i || weight(other) < bar);
      ordered.splice(above, 0, ...ordered.splice(i, 1));
    }
  }
  orders.set(id, ordered.map(key));
  return ordered;
}

/** @param {string} id @param {number} hidden @param {number} muted */
function footer(id, hidden, muted) {
  const [extra, left] = [visit.opened.get(id) ?? 0, hidden - muted];
  if (hidden === 0 && extra === 0) return null;
  return h("p.more", {},
    hidden > 0 && h("span", {}, `${count(hidden)} more hidden`, muted > 0 && ` (${count(muted)} by you)`),
    left > 0 && h("button.plain", { key: "more", onclick: show(id, extra + moreRows) }, `Show ${Math.min(left, moreRows)} more`),
    extra > 0 && h("button.plain", { key: "fewer", onclick: show(id, 0) }, "Show fewer"));
}
