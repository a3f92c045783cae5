// One outage: its times, its root, its victims and their paths. An alert leads here.

import { h } from "../dom.js";
import { clock, count, duration, iso, percent, several } from "../format.js";
import { failedShare, isExpected, isRed, lasted, outageChips, outageHref, outageTable, placeName } from "../outages.js";
import { breakable, chain, figure, hideButton, serviceLink, waiting } from "../parts.js";
import { picture } from "../picture.js";
import { link, route } from "../route.js";
import { ask, slow } from "../store.js";
import { rowLimit, table } from "../table.js";
import { teamTags } from "../teams.js";
import { clusterClock } from "../time.js";

/** @import {Child} from "../dom.js" */
/** @import {View} from "../main.js" */
/** @import {Arrow, Box} from "../picture.js" */

/** So many victims fit a picture that can be read at a glance. */
const drawnVictims = 8;
const minute = 60_000;
/** A cause may begin this long before what it explains. */
const causeLead = 15 * minute;

/** @type {Record<api.Excuse, string>} */
const excuses = {
  caller_left: "Callers left as the relays stopped", probe_stopped: "The middlebox's probe stopped", skips_windows: "These relays have paused before",
  rerouted: "The proxy has since reached another service", turned_away: "The middlebox serves other callers",
  late_relays: "Relays of that time came too late to be judged",
};

/** @param {string} word @param {Child} text @param {boolean} [grave] */
const line = (word, text, grave) => h("p.verdict", { key: word }, h(grave ? "strong.caveat" : "strong.note", {}, word), h("span", {}, text));

/** @param {string} id @returns {View} */
export function outageView(id) {
  const answer = ask("outages", { id, limit: rowLimit() });
  const o = answer?.outages[0];
  if (!o) return { title: "Outage", body: [answer ? missing(answer) : waiting(), elsewhere()] };
  if (!o.until) ask("status", {}); // Its warnings say if the counts have stopped coming. The outage's own are about its start.
  const title = `${o.until ? "was" : "is"} ${o.kind === "slow" ? "slow" : "failing"}`;
  const others = related(o);
  return {
    title: `${o.service} ${title}`,
    body: [
      h("div.heading", {}, h("h1", {}, h("a.name", { href: mapHref(o, { service: o.service }) }, breakable(o.service)), ` ${title}`, o.regions.length > 0 && ` in ${o.regions.join(", ")}`),
        h("span.tag", { id: "severity", class: isRed(o) && "caveat" }, o.severity), teamTags(o.service)),
      h("div.figures", {}, figures(o).map((content) => h("div.figure", {}, content))),
      o.id !== id && line("corrected", "Late leases or flows changed the outage that this link was made for. This is the one that took its place."),
      cause(o, others),
      place(o), facts(o),
      h("section.panel", {}, paths(o), victims(o),
        outageTable({ id: "outage-sharers", title: "Same place", note: "these began with it", first: 8, rows: others.filter((other) => sharePlace(o, other) && overlap(o, other)) }),
        outageTable({ id: "outage-effects", title: "It explains", note: "the outages of its victims", rows: others.filter((other) => other.caused_by?.includes(o.service) && overlap(o, other)) })),
      h("p.chips", { id: "onward" }, h("span.note", {}, "On the map at that time"), h("a", { href: mapHref(o, { service: o.service }) }, "Who calls it"),
        h("a", { href: changesHref(o) }, "What changed"), h("a", { href: mapHref(o, { service: o.service, view: "blast" }) }, "What else breaks")),
    ],
  };
}

/** @param {api.OutagesAnswer} answer */
function missing(answer) {
  if (answer.stale || answer.partial) return [h("h1", {}, "This outage can't be read now"), line("not an all-clear", "The warnings above say why. It may still go on.", true)];
  return answer.withdrawn
    ? [h("h1", {}, "This cluster has no such outage"),
      line("withdrawn", "Late leases or flows showed that it was none, as when its address had changed hands. Or the link is another cluster's.")]
    : [h("h1", {}, "This outage is not on record"), line("not found", "It may be older than the history that is kept, or be another cluster's.")];
}

/** A link has its outage's service too, so that it leads somewhere whatever became of the outage. */
const elsewhere = () => [
  route.service && outageChips(route.service),
  h("p.chips", { id: "onward" }, h("span.note", {}, "See"), route.service && serviceLink(route.service), h("a", { href: link({ to: null }) }, "All outages")),
];

/** Returns the address of a place, over an outage's time and the minute around it. @param {api.Outage} o @param {Parameters<typeof link>[0]} place */
function mapHref(o, place) {
  const to = o.until ? Math.min(Date.parse(o.until) + minute, Math.floor(clusterClock() / 1000) * 1000) : null;
  return link({ ...place, to, seconds: to === null ? 300 : Math.ceil((to - Date.parse(o.since) + minute) / 1000) });
}

/** Returns the address that compares an outage's first minutes with those before it. @param {api.Outage} o */
function changesHref(o) {
  const since = Date.parse(o.since);
  const to = Math.min(since + 5 * minute, o.until ? Date.parse(o.until) : Math.floor(clusterClock() / 10_000) * 10_000);
  const seconds = Math.max((to - since) / 1000, 10);
  return link({ service: o.service, view: "changes", to: since + 1000 * seconds, seconds });
}

/** Returns the other outages of its time. @param {api.Outage} o */
function related(o) {
  const during = o.until ? { from: iso(Date.parse(o.since) - causeLead), to: o.until } : { since: "10s" };
  return ask("outages", { ...during, limit: rowLimit() }, { every: o.until ? slow : undefined, aside: "related outages" })?.outages.filter(({ id }) => id !== o.id) ?? [];
}

/** @param {api.Outage} o @param {api.Outage} other */
const overlap = (o, other) => [[o, other], [other, o]].every(([a, b]) => !a.until || Date.parse(a.until) > Date.parse(b.since));

/** @param {api.Outage} o */
function figures(o) {
  const big = (/** @type {string} */ text) => h("b", {}, text);
  const calls = several(o.calls, o.by_requests ? "request" : "flow");
  return [
    figure("Began", big(clock(o.since)), o.coarse ? "UTC, to the hour" : "UTC"),
    o.until ? figure("Ended", big(clock(o.until)), `after ${lasted(o)}`) : figure("Goes on", big(duration((clusterClock() - Date.parse(o.since)) / 1000)), "so far"),
    figure(o.kind === "slow" ? "Slow" : "Failed", big(failedShare(o)), o.kind !== "unrelayed" && `${count(o.failed)} of its ${calls} in that time`),
    figure("Victims, by path", big(count(o.total_victims)), o.state === "final" ? "final: its times and victims stay" : "late leases may still change this"),
  ];
}

/** @param {api.Outage} o @param {api.Outage[]} others */
function cause(o, others) {
  const named = (/** @type {string} */ service) => {
    const its = others.find((other) => other.service === service && (!other.until || Date.parse(other.until) > Date.parse(o.since)));
    return its ? h("a.name", { href: outageHref(its) }, breakable(service)) : serviceLink(service);
  };
  const explains = o.may_be_root ? " may explain it. The calls would be the same if the fault were here." : " explains it. Look there first.";
  if (o.caused_by?.length) return line("explained", ["The outage of ", o.caused_by.map((service, i) => [i > 0 && ", ", named(service)]), explains], isRed(o));
  return o.root && line("root", `No other outage explains it.${o.or_root ? ` The calls would be the same if the fault were in ${o.or_root.join(" or ")}.` : ""}${o.pages && !o.pages_as ? " It pages." : ""}`, isRed(o));
}

/** @param {api.Outage} o @param {api.Outage} other */
const sharePlace = (o, other) => Boolean(o.shared_by && other.shared_by) && placeName(o.shared ?? {}) === placeName(other.shared ?? {}) && String(o.regions) === String(other.regions);

/** @param {api.Outage} o */
const place = (o) => o.shared && line(placeName(o.shared), o.shared_by
  ? `${several(o.shared_by, "service")} began to fail there together.${o.pages_as ? " They page as one alert." : ""}`
  : "Its failures beyond the usual rate all went there, and its other calls are as usual.", isRed(o));

/** @param {api.Outage} o */
const facts = (o) => [
  o.unwatched_since && line("not watched", `The probes or logs that showed it have been missing since ${clock(o.unwatched_since)} UTC. Only good calls end it.`, true),
  o.not_seen_to_recover && line("not seen to recover", "It ended because its calls or their sources went away, and not with good calls."),
  o.excuse === "turned_away" && line("turned away", `${excuses[o.excuse]}, so this may be a rate limit.`),
  o.kind === "unrelayed" && line("not relayed", ["Calls for it went into a middlebox, and did not come out. No flow need fail.", o.excuse && ` ${excuses[o.excuse]}, so nothing may be wrong.`]),
  o.released && line("no address", "Some of these calls went to addresses that it last held."),
  o.unready && line("not ready", "It had no ready workload for some of this time."),
  o.closed_port && line("closed port", "No call has been seen to succeed at these ports, so they page nobody."),
  isExpected(o) && line("expected", "These failures have been declared harmless, so they page nobody."),
];

/** @param {api.Outage} o @param {api.Victim} v */
const stopsOf = (o, v) => [v.caller, ...v.via, o.service];

/** @param {api.Outage} o */
function victims(o) {
  /** @param {api.Victim} v */
  const notes = (v) => [
    v.region && `from ${v.region}`, v.relay && "its relays", v.ports?.length && `port ${v.ports.join(", ")}`, v.rejected_at && `rejected at ${v.rejected_at}`, v.expected && `expected: ${v.expected}`,
  ].map((note) => Boolean(note) && h("span.via", {}, note));
  /** @param {api.Victim} v */
  const failed = (v) => (v.failed === undefined
    ? h("span", { title: `It made ${several(v.calls, "call")} through a middlebox whose relays went wrong. No log shows which of them failed.` }, "hit")
    : h("span", { title: `${count(v.failed)} of ${several(v.calls, "call")}` }, percent(v.failed, v.calls)));
  return table({
    id: "victims", title: "Victims", note: "most failed calls first", alarming: isRed(o), rows: o.victims, total: o.total_victims,
    key: (v) => JSON.stringify([v.caller, v.via, v.region, v.relay, v.since]), service: (v) => v.caller,
    columns: [
      { title: "Path", kind: "subject path", cell: (v) => [chain(stopsOf(o, v).map((service) => h("a.name", { href: mapHref(o, { service }) }, breakable(service)))), notes(v)] },
      { title: "Failed", kind: "number", cell: failed },
      { title: "Calls", kind: "number wide minor", cell: (v) => count(v.calls) },
      { title: "Since", kind: "since", cell: (v) => clock(v.since) },
      { title: "Until", kind: "since minor", cell: (v) => v.until && clock(v.until) },
      {
        title: "", kind: "actions",
        cell: (v) => [h("a.why", { href: mapHref(o, { view: "explain", caller: v.caller, callee: o.service }), "data-row-key": "e" }, "why"), hideButton(v.caller)],
      },
    ],
  });
}

/** Draws the first victims' paths as a tree that grows out from the service. @param {api.Outage} o */
function paths(o) {
  /** Each box by its path. @type {Map<string, Box & {parent: string}>} */
  const boxes = new Map();
  for (const v of o.victims.slice(0, drawnVictims)) {
    const stops = stopsOf(o, v);
    for (let i = stops.length - 1; i >= 0; i--) {
      const [id, parent] = [stops.slice(i).join("\n"), stops.slice(i + 1).join("\n")];
      const kind = !parent ? (isRed(o) ? "root failing" : "root") : !v.until && isRed(o) ? "failing" : boxes.get(id)?.kind;
      boxes.set(id, { id, parent, kind, content: h("a.name", { href: mapHref(o, { service: stops[i] }) }, breakable(stops[i])) });
    }
  }
  const all = [...boxes.values()];
  const layers = [{ title: "The outage", boxes: all.filter((box) => !box.parent) }];
  while (layers[0].boxes.length > 0) {
    layers.unshift({ title: `${several(layers.length, "hop")} away`, boxes: layers[0].boxes.flatMap(({ id }) => all.filter((box) => box.parent === id)) });
  }
  /** @type {Arrow[]} */
  const arrows = all.filter((box) => box.parent).map((box) => ({ from: box.id, to: box.parent, kind: box.kind ?? "confirmed", share: 0.3 }));
  return arrows.length > 0 && picture(`The paths of the victims of ${o.service}`, layers, arrows);
}
