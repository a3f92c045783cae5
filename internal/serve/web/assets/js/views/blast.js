// The blast radius: the services that call one, directly or through others.

import { h } from "../dom.js";
import { failedShare, failingTable } from "../failing.js";
import { averageRate, count, several } from "../format.js";
import { badge, chain, hideButton, nothing, picker, serviceLink, waiting, whyLink } from "../parts.js";
import { adjust, range, route } from "../route.js";
import { ask, slow } from "../store.js";
import { filterBox, rowLimit, table } from "../table.js";

/** @import {Column} from "../table.js" */

const depths = [1, 2, 3, 4, 5, 6, 7, 8];

/** @param {string} service @param {string} [aside] Set if only the counts are wanted. */
export function askBlast(service, aside) {
  return ask("blast", { service, depth: route.depth, ...range(), limit: aside ? 1 : rowLimit("blast") }, { every: slow, aside });
}

/** @param {api.BlastAnswer} answer */
export function blastTotals(answer) {
  const sum = (/** @type {"confirmed" | "doubtful"} */ kind) => answer.depths.reduce((n, depth) => n + depth[kind], 0);
  return { confirmed: sum("confirmed"), doubtful: sum("doubtful") };
}

/** @param {string} service */
export function blastTab(service) {
  const answer = askBlast(service);
  return h("section.panel", {},
    h("div.top", {},
      h("h2", {}, "Blast radius"),
      picker("Depth", route.depth ?? 3, depths.map((d) => [d, `Within ${several(d, "call")}`]), (depth) => adjust({ depth })),
      filterBox("blast", "Filter services")),
    answer ? dependents(answer) : waiting());
}

/** @param {api.BlastAnswer} answer */
function dependents(answer) {
  const { confirmed, doubtful } = blastTotals(answer);
  const called = [...answer.confirmed, ...answer.doubtful].some((d) => d.depth === 1 && d.flows > 0);
  const name = (/** @type {api.Dependent} */ d) => d.service;
  /** @type {Column<api.Dependent>[]} */
  const columns = [
    { title: "Path", kind: "subject path", cell: (d) => [chain(d.path.map(serviceLink)), failedShare(d)] },
    { title: "Calls away", kind: "number wide", cell: (d) => d.depth },
    { title: "Flows/s", kind: "number", cell: (d) => d.flows > 0 && averageRate(d.flows, answer) },
    { title: "State", kind: "state", cell: (d) => badge(d.certainty) },
    { title: "", kind: "actions", cell: (d) => [d.flows > 0 && whyLink(d.service, d.path[1]), hideButton(d.service)] },
  ];
  const shared = { columns, filter: "blast", key: name, service: name };
  return [
    !called && nothing("callers", answer),
    failingTable("caller", answer, "blast"),
    answer.depths.length > 0 && depthBars(answer.depths),
    h("div.columns", {},
      table({ ...shared, id: "blast-confirmed", title: "Confirmed", note: "every call on the path is confirmed", rows: answer.confirmed, total: confirmed }),
      table({
        ...shared, id: "blast-doubtful", title: "Doubtful", note: "only through an unconfirmed, possible or quiet call",
        rows: answer.doubtful, total: doubtful, doubtful: true,
      })),
  ];
}

/** @param {api.Depth[]} counts */
function depthBars(counts) {
  const widest = Math.max(...counts.map((d) => d.confirmed + d.doubtful));
  const bar = (/** @type {number} */ n, /** @type {string} */ kind) => n > 0 && h("i", { class: kind, style: { width: `${(100 * n) / widest}%` } });
  return h("div.depths", {}, counts.map((d) => [
    h("span", {}, `${several(d.depth, "call")} away`),
    h("span.bars", {}, bar(d.confirmed, "sure"), bar(d.doubtful, "unsure")),
    h("span", {}, `${count(d.confirmed)} confirmed `, d.doubtful > 0 && h("span.doubt", {}, `+ ${count(d.doubtful)} doubtful`)),
  ]));
}
