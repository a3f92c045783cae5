// Reading times and lengths of time, from links and from what people type.

import { h, typed } from "./dom.js";
import { iso } from "./format.js";

/** @type {Record<string, number>} */
const unitSeconds = { d: 86400, h: 3600, m: 60, s: 1, ms: 1e-3, us: 1e-6, µs: 1e-6, ns: 1e-9 };
const amounts = /(\d+\.?\d*|\.\d+)(ms|us|µs|ns|[dhms])/g;

/** Reads a length as the API does, or bare seconds. Returns NaN if it is neither. @param {string} text */
export function parseLength(text) {
  if (/^\d+$/.test(text)) return Number(text);
  if (text.replace(amounts, "") !== "") return NaN;
  return [...text.matchAll(amounts)].reduce((sum, [, n, unit]) => sum + Number(n) * unitSeconds[unit], 0);
}

/**
 * Reads a time as Unix milliseconds, or NaN. It is in UTC unless it has an offset, whose
 * "+" comes as a space if a link did not escape it.
 * @param {string} text @param {number} [near] A time on the day that is meant, if the text may leave that out.
 */
export function parseTime(text, near) {
  const match = /^(?:(\d{4}-\d\d-\d\d)[T ])?(\d\d?):(\d\d)(:\d\d(?:\.\d+)?)?(?:Z| ?UTC|([ +-]\d\d:\d\d))?$/i.exec(text.trim());
  if (!match) return NaN;
  const [, day = near === undefined ? "" : iso(near).slice(0, 10), hour, minute, second = ":00", offset = "Z"] = match;
  const midnight = Date.parse(day);
  // Date.parse lets 31 February roll over into March.
  if (Number.isNaN(midnight) || !iso(midnight).startsWith(day)) return NaN;
  return Date.parse(`${day}T${hour.padStart(2, "0")}:${minute}${second}${offset.replace(" ", "+")}`);
}

/**
 * A field for a time. It acts only on Enter or on leaving it, so half a time is never taken.
 * @param {import("./dom.js").Props} props
 * @param {number} near A time on the day that is meant if none is typed.
 * @param {number} latest
 * @param {(time: number | null) => void} choose Gets null for an empty field.
 */
export function timeField(props, near, latest, choose) {
  const field = (/** @type {Event} */ event) => /** @type {HTMLInputElement} */ (event.target);
  const onchange = (/** @type {Event} */ event) => {
    const time = typed(event).trim() ? parseTime(typed(event), near) : null;
    if (time === null || (time > 0 && time <= latest)) choose(time);
    else field(event).setCustomValidity("Give a past time in UTC, such as 18:19:24 or 2027-01-05 18:19:24.");
    field(event).reportValidity();
  };
  const oninput = (/** @type {Event} */ event) => field(event).setCustomValidity("");
  return h("input.time", { placeholder: "now", autocomplete: "off", spellcheck: "false", onchange, oninput, ...props });
}
