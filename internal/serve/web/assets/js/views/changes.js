// What changed between the range and an earlier one of the same length.

import { h } from "../dom.js";
import { failedShare, failingTable } from "../failing.js";
import { count, rate, span } from "../format.js";
import { badge, hideButton, nothing, picker, serviceLink, stateOf, waiting, whyLink } from "../parts.js";
import { adjust, range, route } from "../route.js";
import { ask, slow } from "../store.js";
import { filterBox, rowLimit, table } from "../table.js";
import { now } from "../time.js";
import { about } from "./calls.js";

/** @import {Column} from "../table.js" */
/** @import {Side} from "./calls.js" */

/** @type {[string, string][]} */
const baselines = [["", "the range before"], ["3600", "an hour earlier"], ["86400", "a day earlier"], ["604800", "a week earlier"]];

const kinds = /** @type {const} */ ([["new", "New"], ["vanished", "Vanished"], ["changed", "Sharply changed"]]);

/** @param {{caller?: string, callee?: string}} ends @param {string} [aside] Set if only the counts are wanted. */
export function askChanges(ends, aside) {
  const baseTo = (route.to ?? now()) - Number(route.base) * 1000;
  const base = baseTo > route.seconds * 1000 ? range({ seconds: route.seconds, to: baseTo }) : null;
  const params = { ...ends, ...range(), base_from: base?.from, base_to: base?.to, limit: aside ? 1 : rowLimit("changes") };
  return ask("changes", params, { every: slow, aside });
}

/** @param {string} service */
export function changesTab(service) {
  const [callers, callees] = [askChanges(about(service, "caller")), askChanges(about(service, "callee"))];
  return h("section.panel", {},
    h("div.top", {},
      h("h2", {}, "Changes"),
      picker("Compare with", route.base ?? "", baselines.map(([value, text]) => [value, `Against ${text}`]), (base) => adjust({ base })),
      h("span.note", {}, callers && span(callers.base_from, callers.base_to)),
      filterBox("changes", "Filter services")),
    h("div.columns", {},
      h("div", {}, callers ? groups("caller", callers) : waiting()),
      h("div", {}, callees ? groups("callee", callees) : waiting())));
}

/** @param {api.DoubtfulChanges} lists */
export const changeCount = (lists) => lists.total_new + lists.total_vanished + lists.total_changed;

/** @param {api.ChangesAnswer} answer */
export const compared = (answer) => answer.watched_seconds > 0 && answer.base_watched_seconds > 0;

/** @param {Side} side @param {api.ChangesAnswer} answer */
function groups(side, answer) {
  const name = (/** @type {api.Change} */ c) => c[side];
  /** @param {api.DoubtfulChanges} lists @param {boolean} doubtful */
  const tables = (lists, doubtful) => {
    const shared = { columns: columns(side, doubtful), doubtful, first: 6, filter: "changes", key: name, service: name };
    return kinds.map(([kind, word]) => table({
      ...shared, id: `${doubtful ? "doubtful-" : ""}${kind}-${side}s`, rows: lists[kind], total: lists[`total_${kind}`],
      title: doubtful ? `Perhaps ${word.toLowerCase()}` : `${word} ${side}s`, note: doubtful && `${side}s; late leases could still undo these`,
    }));
  };
  const found = changeCount(answer) + changeCount(answer.doubtful) + answer.total_failing;
  return [
    compared(answer)
      ? found === 0 && nothing(`changes in ${side}s`, answer)
      : h("p.empty", {}, h("strong.caveat", {}, "Not an all-clear. "), `No ${side}s were compared, since no probe watched one of the two ranges.`),
    failingTable(side, answer, "changes"),
    tables(answer, false),
    tables(answer.doubtful, true),
  ];
}

/** @param {Side} side @param {boolean} doubtful @returns {Column<api.Change>[]} */
function columns(side, doubtful) {
  const backed = (/** @type {api.Change} */ c) =>
    doubtful && c.in_settled && h("span.via", { title: "The settled windows alone show this change too." }, "in settled windows too");
  return [
    { title: "Service", kind: "subject", cell: (c) => [serviceLink(c[side]), failedShare(c), backed(c)] },
    { title: "Before", kind: "number minor", cell: (c) => rate(c.base_rate) },
    { title: "Flows/s", kind: "number", cell: (c) => rate(c.rate) },
    { title: "Change", kind: "number wide minor", cell: difference },
    { title: "State", kind: "state", cell: (c) => badge(doubtful && c.confirmed ? "doubtful" : stateOf(c)) },
    { title: "", kind: "actions", cell: (c) => [c.rate > 0 && whyLink(c.caller, c.callee), hideButton(c[side])] },
  ];
}

/** @param {api.Change} change */
function difference(change) {
  if (change.base_rate === 0) return "new";
  if (change.rate === 0) return "gone";
  const factor = change.rate / change.base_rate;
  return factor >= 1 ? `▲ ${rate(factor)}×` : `▼ ${count(Math.floor(100 * (1 - factor)))}%`;
}
