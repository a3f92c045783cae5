// Why an edge is on the map: its paths, the routes that it took, and sample flows
// with the leases at both ends.

import { addressesIn } from "../addresses.js";
import { h } from "../dom.js";
import { failureNote, unloggedNote } from "../failing.js";
import { clock, count, isSet, reasons, several, span, workload } from "../format.js";
import { addressLink, badge, chain, parkedNote, serviceLink, stateOf, waiting } from "../parts.js";
import { regionPickers } from "../regions.js";
import { range } from "../route.js";
import { ask, slow } from "../store.js";
import { rowLimit, table } from "../table.js";
import { clusterStatus } from "../time.js";
import { timeline } from "../timeline.js";
import { breakdown, chosenBy } from "./breakdown.js";
import { verdict } from "./verdict.js";

/** @import {View} from "../main.js" */

/** @param {string} caller @param {string} callee @returns {View} */
export function explainView(caller, callee) {
  const answer = ask("explain", { caller, callee, ...range(), by: chosenBy(), limit: 20, shares: rowLimit() }, { every: slow });
  const found = answer ? evidence(answer) : [waiting()];
  return {
    title: `${caller} → ${callee}`,
    ranged: true,
    body: [
      h("div.heading", {}, h("h1", {}, chain([serviceLink(caller), serviceLink(callee)])), regionPickers(clusterStatus())),
      answer && verdict(caller, callee, answer),
      timeline("on this edge", { caller, callee }),
      answer?.hint && witnesses(answer.hint.addresses),
      answer?.request_breakdown?.requests && breakdown(answer.request_breakdown, []),
      answer?.breakdown && answer.breakdown.flows > 0 && breakdown(answer.breakdown, answer.edges),
      found.some(Boolean) && h("section.panel", { key: "why" }, h("div.top", {}, h("h2", {}, "Why this edge")), found),
    ],
  };
}

/** @param {api.ExplainAnswer} answer */
function evidence(answer) {
  return [paths(answer), answer.edges.length > 0 && unloggedNote("caller", answer), forwards(answer.forwards), unowned(answer), samples(answer.samples)];
}

/** @type {Record<api.Character, string>} */
const characters = {
  in_character: "It goes on with its owner's usual calls",
  new_service: "Its owner is new, and its lease is fresh",
  in_range: "It is leased as part of a range",
  out_of_character: "Most of its flows are on calls that its owner never had",
  released: "Its lease has just ended, and the next has not come",
  unclear: "It has too few flows to tell, or changes hands too often",
};

/** @param {api.Witness[]} rows */
function witnesses(rows) {
  return rows.length > 0 && h("section.panel", { key: "hint" }, table({
    id: "witnesses", title: "How its addresses behave", rows, first: 4, stacked: true, key: (w) => `${w.network} ${w.address}`,
    columns: [
      { title: "Address", cell: (w) => [addressLink(w.address, w.network), network(w), h("small", {}, "leased to ", serviceLink(w.service))] },
      { title: "Behaviour", kind: "double", cell: (w) => [characters[w.character], h("small", {}, `${count(w.usual)} usual and ${count(w.unusual)} unusual flows since ${clock(w.since)}`)] },
    ],
  }));
}

/** @param {api.ExplainAnswer} answer */
function paths(answer) {
  return table({
    id: "paths", title: "Paths", rows: answer.edges, key: (e) => JSON.stringify([e.via, e.callee]),
    columns: [
      { title: "Path", kind: "subject", cell: (e) => [chain([e.caller, ...e.via, e.callee].map(serviceLink)), e.unresolved && h("span.tag", {}, "unresolved"), failureNote(e, answer), parkedNote(e)] },
      { title: "Seen", kind: "minor", cell: (e) => span(e.first_seen, e.last_seen) },
      { title: "Flows", kind: "number wide", cell: (e) => count(e.flows) },
      ...(answer.connections_only ? [] : [{ title: "Requests", kind: "number wide", cell: (/** @type {api.Edge} */ e) => e.requests && count(e.requests) }]),
      { title: "Not final", kind: "number wide minor", cell: (e) => count(e.provisional_flows) },
      { title: "State", kind: "state", cell: (e) => badge(stateOf(e)) },
    ],
  });
}

/** @param {api.Forward[]} rows */
function forwards(rows) {
  const listener = (/** @type {string} */ name, /** @type {number} */ port) => [serviceLink(name), port > 0 && h("span.code", {}, `:${port}`)];
  const route = (/** @type {api.Forward} */ f) => (f.since && isSet(f.since) ? `A route, since ${clock(f.since)} UTC` : "A route");
  return table({
    id: "forwards", title: "Through middleboxes", rows, stacked: true, key: (f) => JSON.stringify(f),
    columns: [
      { title: "Step", kind: "subject", cell: (f) => chain([listener(f.middlebox, f.port), listener(f.backend, f.backend_port)]) },
      { title: "Evidence", cell: (f) => (f.evidence === "route" ? route(f) : "The proxy sent to no other service") },
    ],
  });
}

/** @param {api.ExplainAnswer} answer */
function unowned({ unattributed: rows, samples: flows }) {
  const lastSeen = (/** @type {string} */ address) => flows.find((s) => addressesIn(`${s.src} ${s.dst}`).includes(address))?.time;
  return table({
    id: "unowned", title: "Addresses with no owner", rows, key: (u) => `${u.network} ${u.address} ${u.reason}`,
    note: rows.some((u) => u.reason === "never_leased") && "to name what no scheduler leases, lease its range to a service",
    columns: [
      { title: "Address", cell: (u) => [addressLink(u.address, u.network, lastSeen(u.address)), network(u)] },
      { title: "Reason", cell: (u) => reasons[u.reason] },
      { title: "Seen in", cell: (u) => several(u.samples, "sample") },
    ],
  });
}

/** @param {api.Sample[]} rows */
function samples(rows) {
  return table({
    id: "samples", title: "Sample flows", rows, first: 8, stacked: true,
    note: `newest first; from ${spread(rows.map((s) => s.src))} to ${spread(rows.map((s) => s.dst))}`,
    key: (s) => s.time + s.src + s.dst,
    columns: [
      { title: "Time, UTC", kind: "moment", cell: (s) => [h("span.code", { title: s.time }, clock(s.time, 3)), s.failed && h("span.via.failure", {}, "failed"), h("small", {}, s.source)] },
      { title: "From", cell: (s) => end(s.src, s.time, s.src_holder) },
      { title: "To", cell: (s) => end(s.dst, s.time, s.dst_holder) },
    ],
  });
}

/** Counts the addresses at one end: a ghost comes from the few that changed hands. @param {string[]} ends */
function spread(ends) {
  const n = new Set(ends.flatMap(addressesIn)).size;
  return n === 1 ? "1 address" : `${n} addresses`;
}

/** @param {{network?: string}} of */
const network = (of) => of.network && h("span.tag", { title: "Its network" }, of.network);

/** @param {string} address @param {string} time @param {api.Holder} holder */
const end = (address, time, holder) => [addressLink(address, holder.network, time), network(holder), lease(holder)];

/** @param {api.Holder} holder */
function lease(holder) {
  return h("small", { title: workload(holder) }, serviceLink(holder.service), ` · ${workload(holder)}`,
    holder.from && ` · since ${clock(holder.from, 3)}`, holder.until && ` · until ${clock(holder.until, 3)}`);
}
