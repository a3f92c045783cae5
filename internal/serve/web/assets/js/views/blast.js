// The blast radius: the services that call one, directly or through others.

import { h } from "../dom.js";
import { doubtfulFailures, failedShare, failingTables, troubleNote, unloggedNote } from "../failing.js";
import { allWatched, averageRate, count, percent, several } from "../format.js";
import { badge, chain, dialledNote, hideButton, inRequests, nothing, picker, rangesNote, serviceLink, waiting, whyLink, wordFor } from "../parts.js";
import { picture } from "../picture.js";
import { adjust, depths, isHidden, range, route } from "../route.js";
import { ask, slow } from "../store.js";
import { filterBox, filterText, ghostTable, isOpen, rowLimit, table } from "../table.js";

/** @import {Arrow, Box} from "../picture.js" */
/** @import {Column} from "../table.js" */

/** So many paths and hubs fit a picture that can be read at a glance. */
const drawn = { paths: 7, deeper: 3, hubs: 2 };

const followed = () => route.through?.split("\n") ?? [];

/** @param {string} service @param {import("../store.js").Params} [more] @param {string} [aside] */
export function askBlast(service, more, aside) {
  return ask("blast", { service, depth: route.depth, through: followed(), ...range(), limit: rowLimit(), ...more }, { every: slow, aside });
}

/** @param {api.BlastAnswer} answer */
export function blastTotals(answer) {
  const sum = (/** @type {"confirmed" | "doubtful"} */ kind) => answer.depths.reduce((n, depth) => n + depth[kind], 0);
  return { confirmed: sum("confirmed"), doubtful: sum("doubtful") };
}

/** @param {string} service @param {api.BlastAnswer} [whole] The answer without a filter. @param {api.EdgesAnswer} [inbound] It has the same failures, but fresher. */
export function blastTab(service, whole, inbound) {
  const filter = { match: filterText("match"), distance: route.distance };
  const answer = ((filter.match || filter.distance) && askBlast(service, filter)) || whole;
  return h("section.panel.blast", {},
    h("div.top", {},
      h("h2", {}, "Blast radius"),
      picker("Depth", route.depth ?? 3, depths.map((d) => [d, `Within ${several(d, "call")}`]), (depth) => adjust({ depth, distance: undefined })),
      answer && distances(answer.ranked.depths),
      filterBox("match", "Filter paths")),
    answer ? dependents(answer, answer !== whole, inbound ?? answer) : waiting());
}

/** Counts the paths of each length, and lists one length on a click. @param {number[]} counts */
function distances(counts) {
  return h("p.chips.depths", {}, counts.map((n, i) => {
    const chosen = route.distance === String(i + 1);
    const onclick = () => adjust({ distance: chosen ? undefined : String(i + 1) });
    return h("button", { onclick, "aria-pressed": String(chosen) }, h("b", {}, count(n)), ` at ${several(i + 1, "call")}`);
  }));
}

/** @param {api.Dependent} d */
const stateOf = (d) => d.likely ?? d.certainty;

/** @param {api.Dependent} d */
const dependence = (d) => d.dependence && percent(d.dependence, 1);

/** @param {api.BlastAnswer} answer @param {boolean} filtered @param {api.Coverage & api.Failures} failures */
function dependents(answer, filtered, failures) {
  const { ranked } = answer;
  const called = [...answer.confirmed, ...answer.doubtful].some((d) => d.depth === 1 && d.flows + (d.requests ?? 0) > 0);
  const name = (/** @type {api.Dependent} */ d) => d.service;
  /** @type {Column<api.Dependent>[]} */
  const columns = [
    { title: "Path", kind: "subject path", cell: (d) => [chain(d.path.map(serviceLink)), troubleNote(d) || failedShare(d)] },
    { title: "Depends", kind: "number", cell: dependence },
    { title: "Avg/s", kind: "number minor", cell: (d) => (d.requests ? allWatched(answer) && [averageRate(d.requests, answer), inRequests()] : d.flows > 0 && averageRate(d.flows, answer)) },
    { title: "State", kind: "state", cell: (d) => badge(stateOf(d)) },
    { title: "", kind: "actions", cell: (d) => [whyLink(d.service, d.path[1]), hideButton(d.service)] },
  ];
  const shared = { columns, key: name, service: name };
  const ghosts = isOpen("blast-ghosts") ? askBlast(answer.service, { likely: "ghost" }) : undefined;
  return [
    !called && nothing("callers", answer),
    failingTables("caller", failures),
    filtered && ranked.total === 0 && h("p.empty", {}, "No path matches."),
    paths(answer),
    table({
      ...shared, id: "blast-ranked", title: filtered ? "Matching" : "Ranked", rows: ranked.services, total: ranked.total, first: 10,
      note: ["failing, hit and quiet first, then by the share of a service's flows, or of its logged requests, that take its path", ranked.faint > 0 && `; the last ${count(ranked.faint)} barely depend on it`],
      props: (d) => ({ class: d.certainty !== "confirmed" && "doubtful" }),
    }),
    hubs(ranked),
    stops(answer),
    !filtered && doubtfulFailures("caller", failures),
    ghostTable({ ...shared, id: "blast-ghosts", rows: ghosts?.ranked.services ?? [], total: ranked.likely_ghosts }),
    ranked.unlikely && h("p.more", { id: "blast-unlikely" }, h("span", {}, `${count(ranked.unlikely)} more are unlikely: their logged requests went elsewhere. The filter finds them.`)),
    called && unloggedNote("caller", failures),
    rangesNote(answer),
    dialledNote(answer),
  ];
}

/** Says where paths ended, and lets the reader follow them on or take that back. @param {api.BlastAnswer} answer */
function stops({ stopped_at: all = [], total_stopped_at: total = 0 }) {
  const named = all.slice(0, 5).map((s) => s.service);
  const choice = (/** @type {string} */ words, /** @type {string[]} */ names) => h("button", { onclick: () => adjust({ through: names.join("\n") || undefined }) }, words);
  return [
    total > 0 && h("p.more", { id: "blast-stops" },
      h("span", {}, `Paths stop at ${several(total, "name")} for many programs, whose callers are left out. Follow:`),
      named.map((name) => choice(name, [...followed(), name])),
      total > named.length && choice("all", ["*"])),
    route.through && h("p.more", { id: "blast-through" },
      h("span", {}, `Paths go on through ${followed().join(", ")}, so callers beyond may not depend on this.`), choice("Stop there", [])),
  ];
}

/** @param {api.Hub} hub */
function beyond(hub) {
  return [
    h("button.plain", { onclick: () => adjust({ match: `"${hub.service}"` }), title: `List the paths through ${hub.service}` }, `${count(hub.beyond)} beyond`),
    hub.failing_beyond > 0 && h("span.via.failure", {}, `${count(hub.failing_beyond)} failing or hit`),
  ];
}

/** @param {api.Ranking} ranked */
function hubs(ranked) {
  return table({
    id: "blast-hubs", title: "Beyond hubs", tally: ranked.beyond_hubs, note: "their strongest path is through a service that much of the fleet calls",
    rows: ranked.hubs, total: ranked.total_hubs, first: 3, key: (hub) => hub.service,
    columns: [
      { title: "Hub", kind: "subject path", cell: (hub) => [chain(hub.path.map(serviceLink)), troubleNote(hub), beyond(hub)] },
      { title: "Depends", kind: "number", cell: dependence },
      { title: "State", kind: "state", cell: (hub) => badge(stateOf(hub)) },
    ],
  });
}

/**
 * Describes the box at the start of a path, and its arrow.
 * @param {string[]} path @param {api.Dependent | undefined} own The row that has just this path. @param {api.Dependent} end One that goes on by it.
 */
function stop(path, own, end) {
  const content = serviceLink(path[0]);
  if (path.length === 1) return { kind: "root", content };
  const kind = own?.trouble ?? stateOf(own ?? end);
  const doubt = kind !== "confirmed" && kind !== "failing" && kind !== "hit" && wordFor(kind);
  const words = own && [own.dependence && `depends ${dependence(own)}`, doubt].filter(Boolean).join(" · ");
  const arrow = { from: path.join("\n"), to: path.slice(1).join("\n"), kind, share: own?.dependence ?? 0 };
  return { kind, arrow, content: [content, words && h("small", {}, words), own && troubleNote(own)] };
}

/** Draws the first paths as a tree that grows out from the failing service. @param {api.BlastAnswer} answer */
function paths({ service, ranked }) {
  const shown = (/** @type {api.Dependent} */ d) => !d.path.slice(0, -1).some(isHidden);
  const [folds, rows] = [ranked.hubs.filter(shown).slice(0, drawn.hubs), ranked.services.filter(shown)];
  const ends = [...rows.slice(0, drawn.paths), ...rows.slice(drawn.paths).filter((d) => d.depth > 1).slice(0, drawn.deeper), ...folds];
  const known = new Map([...ranked.services, ...folds].map((d) => [d.path.join("\n"), d]));
  /** Each box by its path, with its parent's. @type {Map<string, Box & {depth: number, parent: string, arrow?: Arrow}>} */
  const boxes = new Map();
  for (const end of ends) {
    for (let depth = 0; depth <= end.depth; depth++) {
      const path = end.path.slice(end.depth - depth);
      const [id, parent] = [path.join("\n"), path.slice(1).join("\n")];
      if (!boxes.has(id)) boxes.set(id, { id, depth, parent, ...stop(path, known.get(id), end) });
    }
  }
  for (const hub of folds) {
    const parent = hub.path.join("\n");
    const id = `\n${parent}`;
    boxes.set(id, { id, depth: hub.depth + 1, parent, kind: "fold", arrow: { from: id, to: parent, kind: "fold", share: 1 }, content: beyond(hub) });
  }
  const all = [...boxes.values()];
  const layers = [{ title: "If this fails", boxes: all.filter((box) => box.depth === 0) }];
  while (layers[0].boxes.length > 0) { // In their parents' order, no arrows cross.
    layers.unshift({ title: `${several(layers.length, "call")} away`, boxes: layers[0].boxes.flatMap(({ id }) => all.filter((box) => box.parent === id)) });
  }
  return ends.length > 0 && picture(`The paths that matter most to ${service}`, layers, all.flatMap((box) => box.arrow ?? []));
}
