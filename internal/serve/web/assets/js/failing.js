// Calls that were refused or had no answer. Red is only for those that are failing now, on a
// confirmed path, and for the callers that they hit.

import { h } from "./dom.js";
import { clock, count, percent, several } from "./format.js";
import { hideButton, member, serviceLink, whyLink, wordFor } from "./parts.js";
import { between, regionsNote } from "./regions.js";
import { link, range, route } from "./route.js";
import { ask, slow } from "./store.js";
import { isOpen, rowLimit, rowsWanted, table } from "./table.js";

/** @import {Column} from "./table.js" */
/** @typedef {"caller" | "callee"} Side The end that the rows name. */
/** @typedef {api.Coverage & api.Failures} Answer */
/** @typedef {Pick<api.Dependent, "trouble" | "recent_flows" | "recent_failed" | "recent_requests" | "recent_errors" | "behind"> & {regions?: api.RegionFlows[]}} Trouble */
/** @typedef {{caller: string, callee: string, via?: string[], confirmed?: boolean, flows: number, failed: number, requests?: number, errors?: number, unrelayed_by?: string}} Call Without via, it is a pair by any path. */

/** Fewer than this say nothing of the rest, as in the API. */
const fewFailures = 5;

/** @param {Partial<api.Failing>} row */
const keyOf = (row) => JSON.stringify([row.caller, row.callee, row.via, row.outage, row.relay, row.onward, row.targets, row.regions?.map((r) => [r.caller, r.callee])]);

/** Returns a row with the counts that its verdict is about in place of its flows. @param {api.Failing} f @returns {api.Failing} */
export const asJudged = (f) =>
  (f.by_requests ? { ...f, flows: f.requests ?? 0, failed: f.errors ?? 0, recent_flows: f.recent_requests ?? 0, recent_failed: f.recent_errors ?? 0 } : f);

/** @param {Pick<api.Failures, "failing">} answer */
export const failingNow = (answer) => answer.failing.filter((f) => f.confirmed && f.ongoing).map(asJudged);

/** Says where only connections are seen, so that a lack of failures is not taken for health. @param {Side} side @param {api.Failures} answer */
export function unloggedNote(side, { connections_only: none, unlogged = [], total_unlogged: total = 0 }) {
  const names = unlogged.slice(0, 3).map((pair, i) => [i > 0 && ", ", serviceLink(pair[side])]);
  const whose = none ? "these calls" : [names, total > names.length && ` and ${count(total - names.length)} more`];
  return (none || total > 0) && h("p.more", { key: "unlogged", id: `unlogged-${side}s` }, h("span", {}, "No access log shows ", whose, ": only connections are seen, not errors or slowness."));
}

/** The rows that are not failing now, by the API's word for them. @satisfies {Record<string, {has: (f: api.Failing) => unknown, total: (a: api.Failures) => number}>} */
const kinds = {
  earlier: { has: (f) => f.confirmed && !f.ongoing && !f.inconclusive, total: (a) => a.total_failing - a.total_ongoing - a.total_inconclusive - a.total_failing_unconfirmed },
  inconclusive: { has: (f) => f.confirmed && f.inconclusive, total: (a) => a.total_inconclusive },
  unconfirmed: { has: (f) => !f.confirmed, total: (a) => a.total_failing_unconfirmed },
};

/** An ongoing failure ends at most 30 s before its range does, and probes take a few more to report. */
const currentMillis = 45_000;

/**
 * Returns when the ongoing failures were last seen, if that is not now: the range is an old one, the probes are silent, or the answer is stale.
 * @param {Answer} answer
 */
function pastEnd(answer) {
  const seen = Math.max(0, ...answer.failing.map((f) => (f.ongoing && f.last_failed ? Date.parse(f.last_failed) : 0)));
  const last = seen || Math.min(Date.parse(answer.to), Date.parse(answer.as_of));
  return (answer.stale || Date.parse(answer.as_of) - last > currentMillis) && clock(last);
}

/** Lists the calls that go through a middlebox whose relays are failing, or have stopped. @param {api.Failures} answer @returns {Behind} */
function hitCalls(answer) {
  const { rows, total } = callsBehind(failingNow(answer).filter((f) => !f.spared));
  const stranded = (answer.unrelayed ?? []).filter((u) => !rows.some((call) => call.caller === u.caller && call.relay.caller === u.behind));
  const unlisted = (answer.total_unrelayed ?? 0) - (answer.unrelayed?.length ?? 0);
  return { rows: [...rows, ...stranded.map((u) => ({ ...u, relay: { caller: u.behind, since: u.since, outage: u.outage } }))], total: total + stranded.length + unlisted };
}

/** Counts the callers among some calls, as far as the rows show that some have several. @param {Behind} calls */
const callersOf = ({ rows, total }) => total - rows.length + new Set(rows.map((call) => call.caller)).size;

/** @param {api.Failures} answer */
export const hitCallers = (answer) => callersOf(hitCalls(answer));

/** @param {api.Failing[]} relays */
function callsBehind(relays) {
  return {
    rows: relays.flatMap((relay) => (relay.behind ?? []).map((caller) => ({ caller, callee: relay.callee, relay }))),
    total: relays.reduce((n, relay) => n + (relay.total_behind ?? 0), 0),
  };
}

/** Reports whether a relay's row is of the calls that go on by some stops. @param {api.Failing} relay @param {string[]} stops */
const leadsOn = (relay, stops) => relay.onward?.some((path) => JSON.stringify(path) === JSON.stringify(stops)) ?? relay.callee === stops[0];

/** @param {api.Failing} row @param {string[]} via */
const isBy = (row, via) => JSON.stringify(row.via ?? []) === JSON.stringify(via);

/** Says what is wrong with a call now, as a blast radius does. @param {Call} call @param {api.Failures} answer @returns {Trouble} */
export function troubleOf({ caller, callee, via, confirmed = true, failed, errors = 0, unrelayed_by: unrelayed }, answer) {
  const rows = confirmed ? failingNow(answer) : [];
  const own = failed + errors > 0 && rows.find((f) => f.caller === caller && f.callee === callee && (!via || !f.outage || isBy(f, via)));
  if (own && via && !own.outage) return { trouble: "failing" }; // The row's share is that of all the pair's paths.
  if (own && own.by_requests) return { trouble: "failing", recent_requests: own.recent_flows, recent_errors: own.recent_failed };
  if (own) return { trouble: "failing", recent_flows: own.recent_flows, recent_failed: own.recent_failed, regions: own.regions };
  const carried = (/** @type {api.Failing} */ f) => f.behind?.includes(caller) || (via && (f.total_behind ?? 0) > (f.behind?.length ?? 0));
  const relay = rows.find((f) => f.relay && !f.spared && carried(f) && (via
    ? via.some((middlebox, i) => f.caller === middlebox && leadsOn(f, [...via.slice(i + 1), callee]))
    : f.callee === callee));
  const behind = relay?.caller ?? unrelayed;
  return behind ? { trouble: "hit", behind } : {};
}

/** @param {number} failed @param {number} flows @param {boolean} [byRequests] */
const tally = (failed, flows, byRequests) => `${count(failed)} of ${several(flows, byRequests ? "request" : "flow")}`;

/** Says how much of a row failed over the whole range, if any did. @param {{flows: number, failed: number} & api.Logged} row */
export function failedShare({ flows, failed, requests = 0, errors = 0 }) {
  if (failed === 0 && errors > 0) return h("span.via", { title: `${tally(errors, requests, true)} in the range` }, errors < fewFailures ? several(errors, "error") : `${percent(errors, requests)} errors`);
  return failed > 0 && h("span.via", { title: `${tally(failed, flows)} in the range` }, `${failed < fewFailures ? `${failed} of ${count(flows)}` : percent(failed, flows)} failed`);
}

/** @param {Trouble} row @param {boolean} [viaShown] The row names its middleboxes already. */
export function troubleNote({ trouble, recent_failed: failed = 0, recent_flows: flows = 0, recent_errors: errors = 0, recent_requests: requests = 0, behind, regions }, viaShown) {
  if (trouble === "failing" && errors > 0) return h("span.via.failure", { title: `${tally(errors, requests, true)} in the last 30 s for which there is data` }, `${percent(errors, requests)} errors`);
  if (trouble === "failing" && flows === 0) return h("span.via.failure", {}, "failing");
  if (trouble === "failing") return h("span.via.failure", { title: `${tally(failed, flows)} in the last 30 s for which there is data` }, `${percent(failed, flows)} failing`, regions && ` in ${between(regions[0])}`);
  return trouble === "hit" && h("span.via.failure", { title: `The calls that ${behind} sends on are failing.` }, viaShown ? "hit" : `hit behind ${behind}`);
}

/** Gives a call's trouble now, or else what failed in the range. @param {Call} call @param {api.Failures} answer */
export const failureNote = (call, answer) => troubleNote(troubleOf(call, answer), Boolean(call.via)) || failedShare(call);

/** Gives the start of a row's trouble. @param {{since: string, or_earlier?: boolean}} row */
export const since = (row, zone = "") => `${clock(row.since)}${zone}${row.or_earlier ? " or earlier" : ""}`;

/**
 * Reports whether a live row's newest flows have all failed. A total outage takes 30 s to
 * bring the recent share to 100%, and must not pass for a partial one until then.
 * @param {api.Failing} row @param {{caller?: string, callee?: string}} ends What the row's answer is about.
 */
export function isTotal(row, ends) {
  if (route.to !== null || !row.confirmed || !row.ongoing || row.recent_failed === row.recent_flows) return false;
  // This is the window under way and, until the probes have had time to report that, the one before.
  const newest = ask("edges", { ...ends, since: "2s", limit: 50 }, { aside: "newest failures" });
  const calls = row.relay ? newest?.relays : newest?.edges.filter((e) => isBy(row, e.via));
  return calls?.some((c) => c.caller === row.caller && c.callee === row.callee && (row.by_requests
    ? c.errors === c.requests && (c.errors ?? 0) >= fewFailures
    : c.failed === c.flows && c.failed >= fewFailures)) ?? false;
}

/** @param {Side} side @param {api.Failing} row @param {Answer} answer */
function relayNote(side, row, answer) {
  if (side === "caller") return h("span.via", {}, "its relays");
  if (row.caller !== route.service) return !answer.patterns && h("span.via", {}, "as relayed by ", serviceLink(row.caller));
  return row.total_behind && h("span.via", {}, `relays for ${several(row.total_behind, "caller")}`);
}

/** A machine's port may have hundreds. @param {string[]} targets */
function targetLinks(targets) {
  const named = targets.slice(0, 3);
  return [named.map((target, i) => [i > 0 && ", ", serviceLink(target)]), targets.length > named.length && ` and ${count(targets.length - named.length)} more`];
}

/** Says what a row's verdict rests on. @param {api.Failing} f */
const evidenceNotes = (f) => [
  f.by_requests && h("span.via", { title: "Requests with a status of 500 or more, or no reply, by an access log." }, "errors"),
  !f.confirmed && h("span.via.doubt", {}, wordFor(f.last_known ? "last_known" : f.likely ?? "unconfirmed")),
  f.parked && h("span.via.doubt", {}, "has parked flows"),
  f.expected && h("span.via", {}, `expected: ${f.expected}`),
  f.unrecovered && h("span.via", { title: "Its outage ended because its calls or their sources went away." }, "not seen to recover"),
  f.ongoing && f.recent_flows === 0 && h("span.via", { title: "It may have given up. Only good calls end an outage." }, "no flows lately"),
];

/**
 * Describes what the tables of failures have in common.
 * @param {Side} side @param {Answer} answer @param {Column<api.Failing>[]} figures
 */
function shared(side, answer, figures) {
  /** @param {api.Failing} f */
  const subject = (f) => [
    side === "callee" && f.targets?.length ? targetLinks(f.targets) : serviceLink(f[side]), member(side, f, answer), regionsNote(f), f.relay && relayNote(side, f, answer),
    f.front && h("span.via", {}, "rejected at ", serviceLink(f.callee), f.uncertain && ", perhaps for another service"),
    f.via?.length ? h("span.via", {}, "via ", f.via.map((name, i) => [i > 0 && " → ", serviceLink(name)])) : null,
    isTotal(f, side === "caller" ? { callee: route.service } : { caller: route.service }) && h("strong.via.failure", { title: "The outage is total. The share of the last 30 s has yet to reach 100%." }, "all of its newest calls fail"),
    evidenceNotes(f),
  ];
  return {
    key: keyOf,
    service: (/** @type {api.Failing} */ f) => f[side],
    columns: /** @type {Column<api.Failing>[]} */ ([
      { title: "Service", kind: "subject", cell: subject },
      ...figures,
      { title: "", kind: "actions", cell: (f) => [!f.relay && whyLink(f.caller, f.callee), hideButton(f[side])] },
    ]),
  };
}

/** Old time is kept only by the hour. @param {Answer} answer */
const endsByTheHour = ({ windows }) => windows.slice(-1).some((w) => Date.parse(w.end) - Date.parse(w.start) >= 3_600_000);

/** @param {Answer} answer @returns {Column<api.Failing>} */
const recentShare = (answer) => ({
  title: endsByTheHour(answer) ? "In that hour" : (pastEnd(answer) ? "30 s before" : "Last 30 s"), kind: "number now",
  cell: (f) => f.ongoing && f.recent_flows > 0 && h("span", { title: `${tally(f.recent_failed, f.recent_flows, f.by_requests)}; ${tally(f.failed, f.flows, f.by_requests)} in all` }, percent(f.recent_failed, f.recent_flows)),
});

/** Lets a time break only after its day. @param {string} time */
const unbroken = (time) => time.split(/(?<=\d) /).map((part, i) => [i > 0 && " ", h("span.unbroken", {}, part)]);

/** @param {Partial<api.Failing>} f */
const lastFailure = (f) => !f.ongoing && f.last_failed && unbroken(clock(f.ended ?? f.last_failed));

/** @type {Column<api.Failing>} */
const until = { title: "Until", kind: "since", cell: lastFailure };

/** A narrow column has no room for the words, so the legend has them. @param {{since: string, or_earlier?: boolean}} row */
const shortSince = (row) => h("span", { title: since(row, " UTC") }, unbroken(`${row.or_earlier ? "≤ " : ""}${clock(row.since)}`));

/** Gives a row's start, as a link to its outage if it has one. @param {{since: string, or_earlier?: boolean, outage?: string}} row */
const sinceLink = (row) => (row.outage ? h("a.outage", { href: link({ outage: row.outage }), title: "Open the outage" }, shortSince(row)) : shortSince(row));

/** @type {Column<api.Failing>} */
const sinceColumn = { title: "Since", kind: "since", cell: sinceLink };

/** Lists who is failing now and since when, whom that hits, and who failed earlier. @param {Side} side @param {Answer} answer @param {string} [match] */
export function failingTables(side, answer, match) {
  const [past, earlier] = [pastEnd(answer), ofKind("earlier", `failed-${side}s`, 2, side, answer, match)];
  /** @param {Behind} calls @param {Parameters<typeof hitTable>[1]} look */
  const behind = (calls, look) => side === "caller" && hitTable(calls, look, answer);
  return [
    table({
      ...shared(side, answer, [recentShare(answer), sinceColumn]), id: `failing-${side}s`, alarming: true, first: 4,
      title: side === "caller" ? `Failing ${past ? `at ${past}` : "now"}` : `Failing to reach${past ? ` at ${past}` : ""}`, note: answer.connections_only ? "refused, or no answer" : "refused, no answer, or an error",
      rows: failingNow(answer), total: answer.total_ongoing, weight: (f) => f.recent_failed,
    }),
    behind(hitCalls(answer), { id: "hit-callers", title: "Hit", note: "their calls go through a middlebox whose relays fail", alarming: true, first: 4 }),
    behind(callsBehind(answer.failing.filter((f) => f.confirmed && (f.inconclusive || (f.ongoing && f.spared)))), {
      id: "spared-callers", title: "May be hit", note: "some of their middlebox's relays fail, perhaps none of theirs", doubtful: true, first: 2,
    }),
    table({
      ...shared(side, answer, [{ title: "Failed", kind: "number minor", cell: (f) => h("span", { title: tally(f.failed, f.flows, f.by_requests) }, percent(f.failed, f.flows)) }, sinceColumn, until]),
      ...earlier, title: "Failed earlier", note: "outages that have ended",
    }),
    behind(callsBehind(earlier.rows), { id: "hit-earlier-callers", title: "Hit earlier", note: "their calls went through a middlebox while its relays failed", first: 2 }),
  ];
}

/** @typedef {{rows: {caller: string, callee: string, relay: Partial<api.Failing> & {caller: string, since: string}}[], total: number}} Behind */

/** @param {Behind} calls @param {Pick<import("./table.js").Table<never>, "id" | "title" | "note" | "first" | "alarming" | "doubtful">} look @param {Answer} answer */
function hitTable(calls, look, answer) {
  const ended = look.id === "hit-earlier-callers";
  return table({
    ...calls, ...look, tally: callersOf(calls), key: (call) => JSON.stringify([call.caller, call.callee, keyOf(call.relay)]), service: (call) => call.caller,
    columns: [
      { title: "Service", kind: "subject", cell: (call) => [serviceLink(call.caller), member("caller", call, answer), h("span.via", {}, "behind ", serviceLink(call.relay.caller)), regionsNote(call.relay)] },
      { title: "Relays failing since", kind: "since", cell: (call) => sinceLink(call.relay) },
      ...(ended ? [{ ...until, cell: (/** @type {Behind["rows"][number]} */ call) => lastFailure(call.relay) }] : []),
      { title: "", kind: "actions", cell: (call) => [whyLink(call.caller, call.callee), hideButton(call.caller)] },
    ],
  });
}

/**
 * Returns the rows of one kind. The limit may have left no room for them, so this may ask again.
 * @param {keyof typeof kinds} kind @param {string} id The table's. @param {number} first @param {Side} side @param {Answer} answer @param {string} [match]
 */
function ofKind(kind, id, first, side, answer, match) {
  const [rows, total] = [answer.failing.filter(kinds[kind].has), kinds[kind].total(answer)];
  const short = (first > 0 || isOpen(id)) && rows.length < Math.min(total, rowsWanted());
  const question = { [side === "caller" ? "callee" : "caller"]: route.service, ...range(), match, failing: kind, limit: rowLimit() };
  return { id, first, total, rows: ((short && ask("edges", question, { every: slow, aside: "other failures" })?.failing) || rows).map(asJudged) };
}

/**
 * Keeps apart the failures that raise no alarm: those that may be chance, and those that may be a ghost's.
 * @param {Side} side @param {Answer} answer @param {string} [match]
 */
export function doubtfulFailures(side, answer, match) {
  const unconfirmed = ofKind("unconfirmed", `unconfirmed-failing-${side}s`, 2, side, answer, match);
  const rows = unconfirmed.rows.toSorted((a, b) => Number(a.likely === "ghost") - Number(b.likely === "ghost"));
  return [
    table({
      ...shared(side, answer, [{ title: "Failed", kind: "number wide", cell: (f) => `${count(f.failed)} of ${count(f.flows)}` }, { ...until, title: "Last" }]),
      ...ofKind("inconclusive", `inconclusive-${side}s`, 2, side, answer, match), title: "Too few calls to judge", note: "not shown to be an outage, or to be over", doubtful: true,
    }),
    table({
      ...shared(side, answer, [recentShare(answer), sinceColumn, { ...until, kind: "since minor" }]), ...unconfirmed, rows, doubtful: true,
      title: "Unconfirmed failures", note: "a new call's, or a ghost's", first: rows.some((f) => f.likely !== "ghost") ? 2 : 0,
    }),
  ];
}
