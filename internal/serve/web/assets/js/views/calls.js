// Callers on one side of a service, and callees on the other.

import { plot, rates } from "../chart.js";
import { h } from "../dom.js";
import { doubtfulFailures, failedShare, failingTables, failureNote, troubleOf, unloggedNote } from "../failing.js";
import { allWatched, averageRate, clock, count, percent, rate, several } from "../format.js";
import { badge, breakable, dialledNote, hideButton, inRequests, latestRate, legend, member, nothing, parkedNote, rangesNote, serviceLink, stateOf, waiting, weightOf, whyLink } from "../parts.js";
import { regionsNote } from "../regions.js";
import { range, route } from "../route.js";
import { ask, isPaused, slow } from "../store.js";
import { filterBox, filterText, ghostTable, isOpen, rowLimit, rowsWanted, table } from "../table.js";
import { wired, wireLayer } from "../wires.js";
import { groupPicture } from "./group.js";

/** @import {Child} from "../dom.js" */
/** @import {Column} from "../table.js" */
/** @typedef {"caller" | "callee"} Side The end of the edges at which the listed services stand. */

/** So many rows of each kind let all three kinds show on a laptop's first screen. */
const firstRows = { confirmed: 8, unconfirmed: 4, other: 3 };

/** Counts a row's requests, if a log shows any. @param {api.Logged & {no_backend?: number}} row */
const requestCount = ({ requests, no_backend: unserved }) => requests && [
  h("span.via", { title: "In access logs, and in no total of flows" }, several(requests, "request")),
  unserved && h("span.via", { title: "The middlebox had no backend for these." }, `${count(unserved)} found no backend`),
];

/** Gives a row's average, which is of its requests if it has any. @param {{flows: number, request_rate?: number}} row @param {api.Coverage} answer */
const average = ({ flows, request_rate: requests }, answer) => (requests ? [rate(requests), inRequests()] : flows > 0 && averageRate(flows, answer));

/** Returns the parameter that asks for one side of a service. @param {string} service @param {Side} side */
export const about = (service, side) => (side === "caller" ? { callee: service } : { caller: service });

/** Returns the parameters of all questions about one side's rows. @param {string} service @param {Side} side */
export const rowsOf = (service, side) => ({ ...about(service, side), ...range(), limit: rowLimit() });

/** @param {string} service @param {Side} side @param {import("../store.js").Params} [more] */
export const askEdges = (service, side, more) => ask("edges", { ...rowsOf(service, side), latest: true, ...more });

/** @param {string} service @param {api.EdgesAnswer} [inbound] */
export function callsTab(service, inbound) {
  const outbound = askEdges(service, "callee");
  return [
    inbound?.patterns && outbound && groupPicture(inbound.patterns[0], inbound, outbound),
    map(service, (side, match) => askEdges(service, side, { match }), (side, answer, match) => edgeGroups(service, side, answer, match)),
    legend(inbound),
  ];
}

/**
 * Lays out two sides around a service.
 * @template {api.Coverage & {total: number, flows: number, unattributed_flows?: number, total_ongoing?: number, requests?: number}} Answer
 * @param {string} service
 * @param {(side: Side, match?: string) => Answer | undefined} askSide
 * @param {(side: Side, answer: Answer, match?: string) => Child} groups
 */
export function map(service, askSide, groups) {
  const answers = { caller: askSide("caller"), callee: askSide("callee") };
  const panel = (/** @type {Side} */ side, /** @type {string} */ title) => {
    const [whole, match] = [answers[side], filterText(`match_${side}`)];
    const filtered = match && askSide(side, match);
    return h("section.side.panel", { key: side, id: `${side}s` },
      h("div.top", {}, h("h2", {}, title),
        filtered && whole ? h("small.matched", {}, `${count(filtered.total)} of ${count(whole.total)} edges match`) : unattributedShare(whole),
        filterBox(`match_${side}`, `Filter ${side}s`)),
      filtered ? groups(side, filtered, match) : whole ? groups(side, whole) : waiting());
  };
  const flow = (/** @type {Answer | undefined} */ answer, /** @type {string} */ direction) =>
    answer && [
      answer.requests && allWatched(answer) && h("span.note", {}, `${averageRate(answer.requests, answer)} requests/s ${direction}`),
      h("span.note", {}, answer.flows > 0 && `${averageRate(answer.flows, answer)}${answer.requests ? " flows" : ""}/s ${direction}`),
    ];
  return h("div.map", {},
    wireLayer(),
    panel("caller", "Callers"),
    h("div.hub", { title: "Averages over the range", class: Boolean(answers.caller?.total_ongoing) && "failing" }, h("strong", {}, breakable(service)), flow(answers.caller, "in"), flow(answers.callee, "out")),
    panel("callee", "Callees"));
}

/** @param {{flows: number, unattributed_flows?: number}} [answer] */
function unattributedShare(answer) {
  return answer?.unattributed_flows ? h("small", {}, `${percent(answer.unattributed_flows, answer.flows)} of flows unattributed`) : null;
}

/** @param {string} service @param {Side} side @param {api.EdgesAnswer} answer @param {string} [match] */
function edgeGroups(service, side, answer, match) {
  const heaviest = answer.edges.find((e) => e.confirmed);
  const busiest = heaviest ? weightOf(heaviest) : Infinity;
  const shared = {
    columns: edgeColumns(service, side, answer),
    key: (/** @type {api.Edge} */ e) => JSON.stringify([e.caller, e.callee, e.via, e.unresolved]),
    service: (/** @type {api.Edge} */ e) => e[side],
    weight: weightOf,
    props: (/** @type {api.Edge} */ e) => wired(troubleOf(e, answer).trouble ?? stateOf(e), e.confirmed ? weightOf(e) / busiest : 0),
  };
  const lastKnown = answer.total_last_known ?? 0;
  const unlabelled = answer.unconfirmed - lastKnown - answer.total_likely_real - answer.total_likely_ghosts;
  /**
   * The busiest rows may all be of other kinds, and a quiet new caller must still show, so this may ask again.
   * @param {boolean} confirmed @param {"ghost" | "last_known" | "none" | undefined} likely @param {number} total @param {boolean} [wanted]
   */
  const those = (confirmed, likely, total, wanted = true) => {
    const among = (/** @type {api.EdgesAnswer} */ a) => a.edges.filter((e) => e.confirmed === confirmed && (e.last_known ? "last_known" : e.likely ?? "none") === (likely ?? "none"));
    const short = wanted && among(answer).length < Math.min(total, rowsWanted());
    const more = among((short && askEdges(service, side, { confirmed, likely, match })) || answer);
    // A pause keeps its ghosts, though a later answer no longer has them.
    return { ...shared, total, rows: isPaused() && more.length < among(answer).length ? among(answer) : more };
  };
  return [
    !match && answer.total === 0 && (side === "caller" || answer.relays.length === 0) && nothing(`${side}s`, answer, side === "callee"),
    failingTables(side, answer, match),
    table({
      ...shared, id: `real-${side}s`, title: "New, likely real", rows: answer.likely_real, total: answer.total_likely_real,
      first: firstRows.unconfirmed, note: "not confirmed yet", striking: true,
    }),
    table({
      ...those(true, undefined, answer.total - answer.unconfirmed), id: `confirmed-${side}s`, title: "Confirmed", first: firstRows.confirmed,
      note: answer.parking ? "seen in flows whose owners are final" : "real, even if provisional",
    }),
    table({
      ...those(false, "last_known", lastKnown), id: `last-known-${side}s`, title: "Last known", first: firstRows.confirmed,
      note: "only parked flows for an hour",
    }),
    table({
      ...those(false, "none", unlabelled), id: `unconfirmed-${side}s`, title: "Unconfirmed", first: firstRows.unconfirmed,
      doubtful: true, note: `${answer.parking ? "parked, " : ""}new, or a previous tenant's ghost`,
    }),
    doubtfulFailures(side, answer, match),
    ghostTable({ ...those(false, "ghost", answer.total_likely_ghosts, isOpen(`ghost-${side}s`)), id: `ghost-${side}s` }),
    quietCallers(service, answer),
    possibleCalls(service, side, answer),
    besideEdges(side, answer),
    answer.total > 0 && unloggedNote(side, answer),
    rangesNote(answer),
    side === "caller" && dialledNote(answer),
  ];
}

/** @param {string} service @param {Side} side @param {api.EdgesAnswer} answer @returns {Column<api.Edge>[]} */
function edgeColumns(service, side, answer) {
  const history = ask("series", { ...about(service, side), ...range(), points: 30, limit: 200 }, { every: slow, aside: "trends" });
  const trends = new Map(history?.series.map((s) => [`${s.caller}\n${s.callee}`, s]));
  const trend = (/** @type {api.Edge} */ e) => {
    const series = trends.get(`${e.caller}\n${e.callee}`);
    // A series is of all its pair's paths, so it says nothing of a new one beside another.
    const beside = !e.confirmed && answer.edges.some((other) => other.caller === e.caller && other.callee === e.callee && `${other.via}` !== `${e.via}`);
    return !beside && history && series && !history.partial && plot(e.requests && series.requests && series.errors ? rates(history, series.requests, series.errors, true) : rates(history, series.flows, series.failed));
  };
  const tally = (/** @type {api.Edge} */ e) => (e.requests
    ? `${several(e.requests, "request")}, ${percent(e.requests, answer.requests ?? 0)} of all that are logged`
    : `${several(e.flows, "flow")}, ${percent(e.flows, answer.flows)} of all flows; ${count(e.provisional_flows)} not final`);
  return [
    { title: "Service", kind: "subject", cell: (e) => [serviceLink(e[side]), failureNote(e, answer), way(e, service, side, answer), requestCount(e), parkedNote(e)] },
    { title: "Trend", kind: "trend", cell: trend },
    // A narrow screen has room for one rate, and a stale answer has only the average.
    { title: route.to === null ? "Now/s" : "At end/s", kind: answer.stale ? "number now minor" : "number now", cell: (e) => (e.requests ? latestRate({ ...e, latest: e.latest_requests, by_requests: true }) : latestRate(e)) },
    { title: "Avg/s", kind: answer.stale ? "number" : "number minor", cell: (e) => h("span", { title: tally(e) }, average(e, answer)) },
    { title: "State", kind: "state", cell: (e) => badge(stateOf(e)) },
    { title: "", kind: "actions", cell: (e) => [whyLink(e.caller, e.callee), hideButton(e[side])] },
  ];
}

/** Says how an edge went, if not straight. @param {api.Edge} edge @param {string} service @param {Side} side @param {api.Coverage} answer */
function way(edge, service, side, answer) {
  const onward = side === "caller" && edge.callee !== service && !answer.patterns;
  return [
    member(side, edge, answer),
    regionsNote(edge),
    through(edge.via.filter((name) => name !== service)),
    onward && h("span.via", {}, "on to ", serviceLink(edge.callee)),
    edge.unresolved && h("span.tag", { title: `Flows don't show where ${edge.callee} sent these. If it has an access log, the rows via it do.` }, "unresolved"),
  ];
}

/** @param {string[]} via */
const through = (via) => via.length > 0 && h("span.via", {}, "via ", via.map((name, i) => [i > 0 && " → ", serviceLink(name)]));

/** @param {string} service @param {api.EdgesAnswer} answer */
function quietCallers(service, answer) {
  return table({
    id: "quiet-callers", title: "Quiet", note: "called in the hour before, and not since", doubtful: true, first: firstRows.unconfirmed,
    rows: answer.quiet_callers, total: answer.total_quiet,
    key: (q) => `${q.caller}\n${q.callee}`, service: (q) => q.caller, props: () => wired("quiet", 0),
    columns: [
      { title: "Service", kind: "subject", cell: (q) => [serviceLink(q.caller), member("caller", q, answer), through(q.via)] },
      { title: "Last seen", kind: "since", cell: (q) => h("span", { title: q.last_seen }, clock(q.last_seen).slice(-8)) },
      { title: "State", kind: "state", cell: () => badge("quiet") },
      { title: "", kind: "actions", cell: (q) => [whyLink(q.caller, q.callee ?? service), hideButton(q.caller)] },
    ],
  });
}

/** @param {api.PossibleCaller} p */
function whyPossible(p) {
  if (p.reason === "unresolved") return h("span.via", {}, "reached ", serviceLink(p.via));
  return [
    through(p.via ? [p.via] : []), p.failed && h("span.via.failure", {}, "failed"),
    h("span.tag", {}, p.reason === "witnessed" ? "seen, not counted" : "direction unknown"),
  ];
}

/** @param {string} service @param {Side} side @param {api.EdgesAnswer} answer */
function possibleCalls(service, side, answer) {
  const other = (/** @type {api.PossibleCaller} */ p) => p[side] ?? service;
  const { possible_callers: all, total_logged: logged = 0, total_unlikely: unlikely = 0 } = answer;
  /** @type {Omit<import("../table.js").Table<api.PossibleCaller>, "id" | "title" | "rows">} */
  const shared = {
    doubtful: true,
    key: (p) => `${p.caller}\n${p.callee}\n${p.via}\n${p.reason}`, service: other, props: () => wired("possible", 0),
    columns: [
      { title: "Service", kind: "subject", cell: (p) => [serviceLink(other(p)), member(side, p, answer), whyPossible(p)] },
      { title: "State", kind: "state", cell: () => badge("possible") },
      { title: "", kind: "actions", cell: (p) => [whyLink(p.caller, p.callee ?? service), hideButton(other(p))] },
    ],
  };
  return [
    table({
      ...shared, id: `possible-${side}s`, title: "Possible", note: "no flow shows these calls", first: firstRows.other,
      rows: all.filter((p) => !p.logged && !p.unlikely), total: answer.total_possible - logged - unlikely,
    }),
    table({ ...shared, id: `unlikely-${side}s`, title: "Unlikely", note: "their logged requests went elsewhere", first: 0, rows: all.filter((p) => p.unlikely), total: unlikely }),
  ];
}

/** Lists the flows that are never added to the edges. @param {Side} side @param {api.EdgesAnswer} answer */
function besideEdges(side, answer) {
  /** @typedef {api.Relay | api.LateHop} Row */
  const shared = { first: firstRows.other, key: (/** @type {Row} */ r) => `${r.caller}\n${r.callee}`, service: (/** @type {Row} */ r) => r[side] };
  /** @param {(row: Row) => Child} note @returns {Column<Row>} */
  const name = (note) => ({ title: "Service", kind: "subject", cell: (r) => [serviceLink(r[side]), member(side, r, answer), note(r)] });
  return [
    table({
      ...shared, id: `relayed-${side}s`, title: "Relays", note: "sent on by middleboxes; not added to the edges", rows: answer.relays, total: answer.total_relays,
      // A middlebox has no callees but these.
      ...(answer.total === 0 && { first: firstRows.confirmed, props: (r) => wired(troubleOf(r, answer).trouble ?? stateOf(r), weightOf(r) / weightOf(answer.relays[0])) }),
      columns: [
        name((r) => ["regions" in r && regionsNote(r), failureNote(r, answer), requestCount(r), parkedNote(r)]),
        { title: "Avg/s", kind: "number", cell: (r) => average(r, answer) },
        { title: "State", kind: "state", cell: (r) => badge(stateOf(r)) },
        { title: "", kind: "actions", cell: (r) => [whyLink(r.caller, r.callee), hideButton(r[side])] },
      ],
    }),
    table({
      ...shared, id: `late-${side}s`, title: "Late", note: "came after their windows closed; in no total", rows: answer.late, total: answer.total_late,
      key: (r) => `${shared.key(r)}\n${r.flows > 0}`,
      columns: [name(failedShare), { title: "Flows", kind: "number wide", cell: (r) => (r.requests ? several(r.requests, "request") : several(r.flows, "flow")) }],
    }),
  ];
}
