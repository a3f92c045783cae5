// What changed between the range and an earlier one of the same length.

import { h } from "../dom.js";
import { doubtfulFailures, failingTables, failureNote } from "../failing.js";
import { count, duration, rate, span } from "../format.js";
import { badge, hideButton, inRequests, latestRate, member, nothing, picker, serviceLink, stateOf, waiting, whyLink } from "../parts.js";
import { adjust, range, route } from "../route.js";
import { ask, slow } from "../store.js";
import { filterBox, filterText, ghostTable, isOpen, rowLimit, table } from "../table.js";
import { now } from "../time.js";
import { about } from "./calls.js";

/** @import {Column} from "../table.js" */
/** @import {Side} from "./calls.js" */

/** How many seconds earlier the range to compare with may lie. */
const baselines = [3600, 86400, 7 * 86400];

const kinds = /** @type {const} */ ([["new", "New"], ["vanished", "Vanished"], ["changed", "Sharply changed"]]);

/** @param {string} service @param {Side} side @param {import("../store.js").Params} [more] @param {string} [aside] */
export function askChanges(service, side, more, aside) {
  const baseTo = (route.to ?? now()) - Number(route.base) * 1000;
  const base = baseTo > route.seconds * 1000 ? range({ seconds: route.seconds, to: baseTo }) : null;
  const rows = route.view === "changes" ? { limit: rowLimit(), latest: true } : { limit: 1 };
  return ask("changes", { ...about(service, side), ...range(), base_from: base?.from, base_to: base?.to, ...rows, ...more }, { every: slow, aside });
}

/** @param {string} service @param {api.EdgesAnswer} [inbound] It has the callers' failures too, but fresher. */
export function changesTab(service, inbound) {
  const match = filterText("match");
  const askSide = (/** @type {Side} */ side) => {
    const answer = (match && askChanges(service, side, { match })) || askChanges(service, side);
    // Likely ghosts come last among the new pairs, so the limit may have left out all of them.
    const before = answer && isOpen(`ghost-${side}s`) ? answer.doubtful.total_new - answer.doubtful.total_likely_ghosts : 0;
    return (before > 0 && askChanges(service, side, { match, limit: before + rowLimit() }, "likely ghosts")) || answer;
  };
  const [callers, callees] = [askSide("caller"), askSide("callee")];
  return h("section.panel", {},
    h("div.top", {},
      h("h2", {}, "Changes"),
      basePicker(),
      h("span.note", {}, callers && span(callers.base_from, callers.base_to)),
      filterBox("match", "Filter services")),
    h("div.columns", {},
      h("div", {}, callers ? groups("caller", callers, match ? callers : inbound) : waiting()),
      h("div", {}, callees ? groups("callee", callees) : waiting())));
}

function basePicker() {
  const offsets = [...new Set([...baselines, Number(route.base ?? baselines[0])])].sort((a, b) => a - b);
  /** @type {[number, string][]} */
  const earlier = offsets.map((seconds) => [seconds, `Against ${duration(seconds)} earlier`]);
  return picker("Compare with", route.base ?? "", [["", "Against the range before"], ...earlier], (base) => adjust({ base }));
}

/** @param {api.ChangesAnswer | api.DoubtfulChanges} lists */
export const changeCount = (lists) => lists.total_new + lists.total_vanished + lists.total_changed;

/** @param {api.ChangesAnswer} answer */
export const compared = (answer) => answer.watched_seconds > 0 && answer.base_watched_seconds > 0;

/** @param {Side} side @param {api.ChangesAnswer} answer @param {api.Coverage & api.Failures} [failures] */
function groups(side, answer, failures = answer) {
  const { doubtful: unsure } = answer;
  const open = Date.parse(answer.settled_before) < Math.max(Date.parse(answer.to), Date.parse(answer.base_to));
  /** @param {boolean} doubtful */
  const shared = (doubtful) => ({
    columns: columns(side, doubtful, open, failures), first: 6,
    key: (/** @type {api.Change} */ c) => `${c.caller}\n${c.callee}`, service: (/** @type {api.Change} */ c) => c[side],
  });
  /** @param {api.ChangesAnswer | api.DoubtfulChanges} lists @param {boolean} doubtful */
  const tables = (lists, doubtful) => kinds.map(([kind, word]) => table({
    ...shared(doubtful), doubtful, id: `${doubtful ? "doubtful-" : ""}${kind}-${side}s`, rows: lists[kind], total: lists[`total_${kind}`],
    title: doubtful ? `Perhaps ${word.toLowerCase()}` : `${word} ${side}s`, note: doubtful && `${side}s; these may be chance${open ? ", or late leases could undo them" : ""}`,
  }));
  const labelled = (/** @type {api.Likely | undefined} */ likely) => unsure.new.filter((c) => c.likely === likely);
  const found = changeCount(answer) + changeCount(answer.doubtful) + failures.total_failing;
  return [
    compared(answer)
      ? found === 0 && nothing(`${filterText("match") ? "matching " : ""}changes in ${side}s`, answer, true)
      : h("p.empty", {}, h("strong.caveat", {}, "Not an all-clear. "), `No ${side}s were compared, since no probe watched one of the two ranges.`),
    failingTables(side, failures, filterText("match")),
    table({ ...shared(true), id: `real-${side}s`, title: `New ${side}s, likely real`, striking: true, rows: labelled("real"), total: unsure.total_likely_real }),
    tables(answer, false),
    tables({ ...unsure, new: labelled(undefined), total_new: unsure.total_new - unsure.total_likely_real - unsure.total_likely_ghosts }, true),
    doubtfulFailures(side, failures, filterText("match")),
    ghostTable({ ...shared(true), id: `ghost-${side}s`, rows: labelled("ghost"), total: unsure.total_likely_ghosts }),
  ];
}

/** @param {Side} side @param {boolean} doubtful @param {boolean} open Leases may still come. @param {api.Coverage & api.Failures} answer @returns {Column<api.Change>[]} */
function columns(side, doubtful, open, answer) {
  const atEnd = (/** @type {api.Change} */ c) => c.end_rate !== undefined && h("span.via", { title: `${rate(c.end_rate)} a second in the last 30 s` }, "by the range's end");
  const backed = (/** @type {api.Change} */ c) =>
    doubtful && open && c.in_settled && h("span.via", { title: "The settled windows alone show this change too." }, "in settled windows too");
  return [
    { title: "Service", kind: "subject", cell: (c) => [serviceLink(c[side]), member(side, c, answer), failureNote(c, answer), atEnd(c), backed(c)] },
    { title: "Before", kind: "number minor", cell: (c) => [rate(c.base_rate), c.by_requests && inRequests()] },
    { title: "Avg/s", kind: "number minor", cell: (c) => [rate(c.rate), c.by_requests && inRequests()] },
    { title: "Change", kind: "number", cell: difference },
    { title: route.to === null ? "Now/s" : "At end/s", kind: "number now", cell: latestRate },
    { title: "State", kind: "state", cell: (c) => (doubtful && c.confirmed ? badge("doubtful", open ? undefined : "A real call, but this change may be chance.") : badge(stateOf(c))) },
    { title: "", kind: "actions", cell: (c) => [c.rate > 0 && whyLink(c.caller, c.callee), hideButton(c[side])] },
  ];
}

/** @param {api.Change} change */
function difference(change) {
  if (change.base_rate === 0) return "new";
  if (change.rate === 0) return "gone";
  const factor = (change.end_rate ?? change.rate) / change.base_rate;
  return factor >= 1 ? `▲ ${rate(factor)}×` : `▼ ${count(Math.floor(100 * (1 - factor)))}%`;
}
