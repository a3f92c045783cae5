// The picture of a pattern's services, with their neighbours on either side.

import { h } from "../dom.js";
import { count, several } from "../format.js";
import { serviceLink, stateOf } from "../parts.js";
import { picture } from "../picture.js";
import { route } from "../route.js";

/** @typedef {{caller: string, callee: string, flows: number, kind: string}} Call */

const maxBoxes = { in: 8, member: 10, out: 8 };
const maxArrows = 28;
/** Calls claim their boxes in this order, and then by flows. Any other kind is at 0. @type {Record<string, number>} */
const precedence = { failing: -2, real: -1, quiet: 1, unconfirmed: 2 };

/** Returns a test for the names that a pattern matches. @param {string} pattern */
function matcher(pattern) {
  const pieces = pattern.split("*");
  return (/** @type {string} */ name) => {
    let at = name.startsWith(pieces[0]) && !name.startsWith("(") ? pieces[0].length : -1;
    for (const piece of pieces.slice(1, -1)) {
      at = at < 0 || !name.includes(piece, at) ? -1 : name.indexOf(piece, at) + piece.length;
    }
    return at >= 0 && name.slice(at).endsWith(pieces[pieces.length - 1]);
  };
}

/**
 * Sums the ways of each pair, most urgent first. An edge that only passes through the group
 * ends at that middlebox, and likely ghosts are left out.
 * @param {(name: string) => boolean} inside @param {api.EdgesAnswer} inbound @param {api.EdgesAnswer} outbound
 */
function callsOf(inside, inbound, outbound) {
  /** @type {Map<string, Call>} */
  const calls = new Map();
  /** @param {string} caller @param {string} callee @param {string} kind @param {{flows: number}} counts */
  const add = (caller, callee, kind, { flows }) => {
    const call = calls.get(`${caller}\n${callee}`) ?? { caller, callee, kind, flows: 0 };
    calls.set(`${caller}\n${callee}`, { ...call, flows: call.flows + flows });
  };
  const edgesOf = (/** @type {api.EdgesAnswer} */ a) => [...a.likely_real, ...a.edges.filter((e) => !e.likely)];
  for (const e of edgesOf(inbound)) add(e.caller, [e.callee, ...e.via].find(inside) ?? e.callee, stateOf(e), e);
  for (const e of edgesOf(outbound).filter((edge) => ![edge.callee, ...edge.via].some(inside))) add(e.caller, e.callee, stateOf(e), e);
  for (const q of inbound.quiet_callers) add(q.caller, [q.callee ?? "", ...q.via].find(inside) ?? "", "quiet", { flows: 0 });
  for (const f of [...inbound.failing, ...outbound.failing].filter(({ caller, callee, likely }) => likely !== "ghost" && (inside(caller) || inside(callee)))) {
    calls.set(`${f.caller}\n${f.callee}`, { ...f, kind: "failing" });
  }
  const rank = (/** @type {Call} */ c) => precedence[c.kind] ?? 0;
  return [...calls.values()]
    .filter((c) => c.caller !== c.callee && !route.hide.includes(c.caller) && !route.hide.includes(c.callee))
    .sort((a, b) => rank(a) - rank(b) || b.flows - a.flows);
}

/** @param {api.Pattern} group @param {api.EdgesAnswer} inbound @param {api.EdgesAnswer} outbound */
export function groupPicture({ pattern, services }, inbound, outbound) {
  const inside = matcher(pattern);
  /** @type {Record<keyof maxBoxes, Set<string>>} */
  const names = { in: new Set(), member: new Set(), out: new Set() };
  const calls = callsOf(inside, inbound, outbound);
  const busiest = Math.max(1, ...calls.map((c) => c.flows));
  let taken = 0;
  const arrows = calls.flatMap(({ caller, callee, kind, flows }) => {
    /** @type {[keyof maxBoxes, string][]} */
    const ends = [[inside(caller) ? "member" : "in", caller], [inside(callee) ? "member" : "out", callee]];
    if (ends.some(([layer, name]) => !names[layer].has(name) && names[layer].size >= maxBoxes[layer])) return [];
    if (++taken > maxArrows) return [];
    for (const [layer, name] of ends) names[layer].add(name);
    return { from: ends[0].join(" "), to: ends[1].join(" "), kind, share: flows / busiest };
  });
  /** Boxes go by name, so that they hold still. @param {keyof maxBoxes} layer @param {string} title */
  const layerOf = (layer, title) => ({
    title, boxes: [...names[layer]].sort().map((name) => ({ id: `${layer} ${name}`, kind: layer === "member" ? "root" : "", content: serviceLink(name) })),
  });
  return arrows.length > 0 && h("section.panel.aside", { id: "group" },
    h("div.top", {}, h("h2", {}, "The group and its neighbours"),
      h("small", {}, `${count(names.member.size)} of its ${several(services, "service")}; the tables list every call`)),
    picture(`The services of ${pattern} and their neighbours`, [layerOf("in", "Callers"), layerOf("member", pattern), layerOf("out", "Callees")], arrows));
}
