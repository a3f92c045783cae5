// Ranked tables. However many rows there are, only a few are drawn, and the table
// says how many are not.

import { h, redraw, typed } from "./dom.js";
import { count } from "./format.js";
import { placeName, route } from "./route.js";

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
 * @property {Column<Row>[]} columns
 * @property {Row[]} rows Best first.
 * @property {number} [total] How many rows exist, if the answer holds only some.
 * @property {number} [first] How many rows to draw until asked for more.
 * @property {(row: Row) => string} key
 * @property {(row: Row) => string} [service] The service by which a row is hidden or filtered.
 * @property {string} [filter] The id of the filter box that applies.
 * @property {(row: Row) => number} [weight] What the rows are ranked by, if they should hold still.
 * @property {(row: Row) => Props} [props]
 */

const firstRows = 12;
const moreRows = 50;
/** Rows to fetch beyond those drawn: "show more" needs no wait, and an answer stays near 40 KB. */
const spareRows = 150;
/** A row passes the one above it only when it is this many times as heavy. */
const overtake = 1.25;

const fresh = () => ({
  place: placeName(),
  /** @type {Map<string, number>} */
  extra: new Map(),
  /** @type {Map<string, string>} */
  filters: new Map(),
  /** @type {Map<string, string[]>} */
  orders: new Map(),
});
let memory = fresh();

/** Returns what the reader has done to the tables of this place. */
function remembered() {
  if (memory.place !== placeName()) memory = fresh();
  return memory;
}

/** Returns how many rows fill any table of this place, allowing for those that the reader hid. */
export const rowsWanted = () => 2 * firstRows + route.hide.length + Math.max(0, ...remembered().extra.values());

/** Returns the limit to ask the API for. A filter needs every row. @param {string} filter */
export const rowLimit = (filter) => (remembered().filters.get(filter) ? 0 : rowsWanted() + spareRows);

/** @param {string} id @param {string} label */
export function filterBox(id, label) {
  const { filters } = remembered();
  const oninput = (/** @type {Event} */ event) => {
    filters.set(id, typed(event));
    redraw();
  };
  return h("input.filter", { type: "search", placeholder: label, "aria-label": label, value: filters.get(id) ?? "", oninput });
}

/** Draws a table under its title, unless it has no rows at all. @template Row @param {Table<Row>} spec */
export function table(spec) {
  const total = Math.max(spec.total ?? 0, spec.rows.length);
  if (total === 0) return null;
  const { extra } = remembered();
  const room = (spec.first ?? firstRows) + (extra.get(spec.id) ?? 0);
  const { kept, muted, unmatched } = sift(spec);
  const rows = steady(spec, kept.slice(0, 2 * room)).slice(0, room);
  return h("section.group", { key: spec.id, id: spec.id, class: spec.doubtful ? "doubtful" : spec.alarming && "alarming" },
    h("h3", {}, spec.title, h("span.tally", {}, count(total)), h("span.note", {}, spec.note)),
    h("table", { "aria-label": spec.title },
      h("thead", {}, h("tr", {}, spec.columns.map((c) => h("th", { scope: "col", class: c.kind }, c.title)))),
      h("tbody", {}, rows.map((row) =>
        h("tr", { key: spec.key(row), ...spec.props?.(row) }, spec.columns.map((c) => h("td", { class: c.kind }, c.cell(row))))))),
    footer(spec.id, total - rows.length, muted, unmatched));
}

/** Takes out the rows that the reader hid, and those that the filter does not match. @template Row @param {Table<Row>} spec */
function sift({ rows, service, filter = "" }) {
  if (!service) return { kept: rows, muted: 0, unmatched: 0 };
  const part = (remembered().filters.get(filter) ?? "").trim().toLowerCase();
  const visible = rows.filter((row) => !route.hide.includes(service(row)));
  const kept = visible.filter((row) => service(row).toLowerCase().includes(part));
  return { kept, muted: rows.length - visible.length, unmatched: visible.length - kept.length };
}

/**
 * Orders rows so that a live update does not shuffle them: near equals keep their
 * places, and nothing passes anything while the pointer or the focus is in the table.
 * @template Row @param {Table<Row>} spec @param {Row[]} rows
 */
function steady({ id, key, weight }, rows) {
  const { orders } = remembered();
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

/** @param {string} id @param {number} hidden @param {number} muted @param {number} unmatched */
function footer(id, hidden, muted, unmatched) {
  const { extra } = remembered();
  const shown = extra.get(id) ?? 0;
  if (hidden === 0 && shown === 0) return null;
  const show = (/** @type {number} */ n) => () => {
    extra.set(id, n);
    redraw();
  };
  const causes = [muted > 0 && `${count(muted)} by you`, unmatched > 0 && `${count(unmatched)} by the filter`].filter(Boolean);
  const more = Math.min(hidden - muted - unmatched, moreRows);
  return h("p.more", {},
    hidden > 0 && h("span", {}, `${count(hidden)} more hidden`, causes.length > 0 && ` (${causes.join(", ")})`),
    more > 0 && h("button.plain", { key: "more", onclick: show(shown + moreRows) }, `Show ${more} more`),
    shown > 0 && h("button.plain", { key: "fewer", onclick: show(0) }, "Show fewer"));
}
