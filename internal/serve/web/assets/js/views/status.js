// The cluster: its health, how far its answers reach, and who holds them back.

import { h } from "../dom.js";
import { clock, count, duration, isSet, percent, several } from "../format.js";
import { figure, waiting } from "../parts.js";
import { ask, isOutdated } from "../store.js";
import { table } from "../table.js";

/** @import {Child} from "../dom.js" */
/** @import {View} from "../main.js" */

/** @returns {View} */
export function statusView() {
  const status = ask("status", {});
  if (status && isOutdated(status)) return { title: "Cluster", body: h("div.heading", {}, h("h1", {}, "The cluster's state is not known")) };
  return { title: "Cluster", body: status ? report(status) : waiting() };
}

/** The API warns of a source that is this many seconds behind. */
const behindSeconds = 20;
const firstSources = 6;

/** Says what answers lack though the nodes may be well, in short and in full. @param {api.Status} status */
export function shortfall({ holding_back: holding, awaited, region, regions: fleet = [] }) {
  if (fleet.some((r) => r.name !== region && !r.reached && !r.retired_at)) return { short: "Region cut off", long: "a region is out of reach" };
  if (holding.some((s) => s.kind === "leases" && s.state === "silent" && !s.passed_over)) return { short: "Leases silent", long: "a lease source is silent" };
  return awaited.some((source) => source.passed_over) ? { short: "Flows parked", long: "a lease source is passed over" } : undefined;
}

/** @param {api.Status} status */
function headline(status) {
  if (!status.healthy) return "The cluster is not healthy";
  const lack = shortfall(status);
  return lack ? `The nodes are healthy, but ${lack.long}` : "The cluster is healthy";
}

/** @param {api.Status} status */
function report(status) {
  return [
    h("div.heading", {}, h("h1", {}, headline(status)), h("span.note", {}, `says ${status.node}`)),
    h("div.warnings", { id: "problems" },
      status.problems.map((problem) => h("p.warning.grave", {}, h("strong", {}, "Problem"), h("span", {}, problem))),
      status.troubles.map((trouble) => h("p.warning", {}, h("strong", {}, "Working around"), h("span", {}, trouble))),
      status.paused && h("p.warning", { id: "pause" }, h("strong", {}, "Finality is paused"), h("span", {},
        "After an outage no window becomes final until the sources' backlogs have had time to come in. ",
        status.paused_until ? `That lasts until about ${clock(status.paused_until)} UTC.` : "That lasts about as long as the outage did."))),
    h("div.figures", {}, figures(status).map((content) => h("div.figure", {}, content))),
    h("section.panel", {}, regions(status), sources(status), nodes(status.nodes), groups(status.groups)),
  ];
}

/** @param {string} time @param {api.Status} status */
const behind = (time, status) => duration((Date.parse(status.clock) - Date.parse(time)) / 1000);

/** @param {string} text */
const big = (text) => h("b", {}, text);

/** @param {api.ParkedFlows} parked */
function parkedFigures({ flows, bytes, budget_bytes: budget, lasts_seconds: lasts, overflow }) {
  const then = overflow === "refuse" ? "then ingest refuses flows" : "then the oldest ends in doubt are given up";
  return [
    figure("Flows parked", big(count(flows)), `${percent(bytes, budget)} of park-budget`),
    ...(lasts === undefined ? [] : [figure("The budget lasts", big(duration(lasts)), then)]),
  ];
}

/** @param {api.Status} s */
function figures(s) {
  const watermark = (/** @type {string} */ label, /** @type {string} */ time) =>
    isSet(time) ? figure(label, [big(behind(time, s)), " ago"], `${clock(time)} UTC`) : figure(label, big("nothing yet"));
  return [
    watermark("Answers reach", s.as_of),
    watermark("Settled up to", s.settled_before),
    watermark("Final up to", s.final_before),
    figure("Corrections", [big(duration(s.correction_lag_seconds)), " behind"], `${several(s.correction_backlog, "flow")} to check`),
    figure("Flows acknowledged", big(count(s.flows)), `${count(s.late_flows)} late`),
    figure("Probes", big(count(s.flow_sources)), `${count(s.silent_sources)} silent`),
    figure("Addresses changing hands", big(count(s.address_churn)), "in the last minute"),
    ...(s.parked ? parkedFigures(s.parked) : []),
    ...(s.disk_lasts_seconds === undefined ? [] : [figure("Disks last", big(duration(s.disk_lasts_seconds)), "unless leases catch up")]),
    figure("Nodes up", [big(count(s.nodes.filter((n) => n.up).length)), ` of ${s.nodes.length}`], several(s.groups.length, "replicated group")),
  ];
}

/** @param {boolean} fine @param {string} text @returns {Child} */
const flagged = (fine, text) => (fine ? text : h("span.caveat", {}, text));

/** @param {api.Source} source @param {boolean} timed Its idle time is up to date. @returns {Child} */
function sourceState({ state, blind, contested, must_list, passed_over, idle_seconds: idle }, timed) {
  if (contested) return h("span.caveat", { title: "A second sender under this name is being refused." }, "contested");
  if (passed_over) return h("span.caveat", { title: "Flows in its scope are parked until it returns or is retired." }, "passed over");
  if (must_list) return h("span.caveat", { title: "Its leases are out of date, as after a restore, and it has yet to list them again." }, "stale");
  if (timed && !blind && state === "active" && idle > behindSeconds) return h("span.caveat", { title: "It has made no progress, and will soon count as silent." }, "stalled");
  return blind ? h("span.caveat", { title: blind }, `blind: ${blind}`) : flagged(state !== "silent", state);
}

/** @param {api.Status} status */
function sources(status) {
  // A source's idle time leaves outages out, and stands still itself while this node has no news.
  const timed = !status.paused && !status.warnings.some((w) => w.code === "stale" || w.code === "partial");
  // Ten probes may be further behind than any lease source, and the first of those must still show.
  const rows = [...status.holding_back];
  const leases = rows.findIndex((s) => s.kind === "leases");
  if (leases >= firstSources) rows.splice(firstSources - 1, 0, ...rows.splice(leases, 1));
  return table({
    id: "holding-back", title: timed ? "Finality waits longest for" : "Sources", note: "up to ten of each kind, furthest behind first", first: firstSources,
    rows, key: (s) => s.kind + s.name,
    columns: [
      { title: "Source", cell: (s) => s.name },
      { title: "Sends", kind: "minor", cell: (s) => s.kind },
      { title: "State", cell: (s) => sourceState(s, timed) },
      { title: "Complete up to", cell: (s) => (isSet(s.progress) ? `${behind(s.progress, status)} ago, ${s.stated ? "stated" : "inferred"}` : "nothing yet") },
      ...(timed ? [{ title: "Stood still for", cell: (/** @type {api.Source} */ s) => duration(s.idle_seconds) }] : []),
    ],
  });
}

/** @param {api.Status} status */
function regions({ region, regions: rows = [] }) {
  const state = (/** @type {api.RegionStatus} */ r) => (r.name === region ? "this one" : flagged(r.reached, r.problem ?? `reached in ${Math.round(r.round_trip_seconds * 1000)} ms`));
  return table({
    id: "region-list", title: "Regions", rows, key: (r) => r.name,
    columns: [
      { title: "Region", cell: (r) => r.name },
      { title: "State", kind: "double", cell: state },
      { title: "Leases complete up to", cell: (r) => r.lag_seconds !== undefined && `${duration(r.lag_seconds)} ago` },
      { title: "Ranges", kind: "minor", cell: (r) => h("span.code", {}, r.ranges?.join(", ")) },
    ],
  });
}

/** Gives a node's place in the cluster only if that is not the usual one. @param {api.NodeStatus} node */
function nodeState({ up, state, slow }) {
  return [...new Set([up ? "up" : "down", state !== "active" && state, up && slow && `slow ${slow}`])].filter(Boolean).join(", ");
}

/** @param {api.NodeStatus[]} rows */
function nodes(rows) {
  return table({
    id: "nodes", title: "Nodes", rows: rows.toSorted((a, b) => Number(a.up) - Number(b.up)), key: (n) => n.name,
    columns: [
      { title: "Node", cell: (n) => n.name },
      { title: "Address", cell: (n) => h("span.code", {}, n.address) },
      { title: "State", cell: (n) => flagged(n.up && !n.slow, nodeState(n)) },
      { title: "Zone", kind: "minor", cell: (n) => n.zone },
      { title: "Has", cell: (n) => `${several(n.copies, "group")}, leads ${n.leads}` },
    ],
  });
}

/** @param {api.GroupStatus[]} rows */
function groups(rows) {
  return table({
    id: "groups", title: "Groups", rows: rows.toSorted((a, b) => Number(Boolean(a.leader)) - Number(Boolean(b.leader))), key: (g) => g.name,
    columns: [
      { title: "Group", cell: (g) => g.name },
      { title: "Leader", cell: (g) => flagged(g.leader !== "", g.leader || "none") },
      { title: "Copies on", kind: "double", cell: (g) => g.replicas.join(", ") },
      { title: "Entries to apply here", cell: (g) => count(g.lag) },
    ],
  });
}
