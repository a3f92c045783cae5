// The picture of a pattern's services, with their neighbours on either side.

import { h } from "../dom.js";
import { failingNow, troubleOf } from "../failing.js";
import { count, several } from "../format.js";
import { serviceLink, stateOf, weightOf } from "../parts.js";
import { picture } from "../picture.js";
import { route } from "../route.js";

/** @typedef {{caller: string, callee: string, flows: number, requests?: number, kind: string}} Call */
/** @typedef {"in" | "member" | "out"} Column */

/** The most boxes in a column, and arrows in all, that can be told apart. */
const room = { wide: { boxes: 8, arrows: 18 }, phone: { boxes: 5, arrows: 9 } };
/** Calls claim their boxes in this order, and then by weight. Any other kind is at 0. @type {Record<string, number>} */
const precedence = { failing: -2, hit: -1, quiet: 1, unconfirmed: 2 };
/** So many new calls are drawn however few their flows. */
const newCalls = 2;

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
  /** @param {string} caller @param {string} callee @param {string} kind @param {{flows: number} & api.Logged} counts */
  const add = (caller, callee, kind, { flows, requests = 0 }) => {
    const call = calls.get(`${caller}\n${callee}`) ?? { caller, callee, kind, flows: 0 };
    calls.set(`${caller}\n${callee}`, { ...call, flows: call.flows + flows, requests: (call.requests ?? 0) + requests });
  };
  const kindOf = (/** @type {api.Edge} */ e, /** @type {api.EdgesAnswer} */ a) => troubleOf(e, a).trouble ?? stateOf(e);
  const edgesOf = (/** @type {api.EdgesAnswer} */ a) => [...a.likely_real, ...a.edges.filter((e) => !e.likely)];
  for (const e of edgesOf(inbound)) add(e.caller, [e.callee, ...e.via].find(inside) ?? e.callee, kindOf(e, inbound), e);
  for (const e of edgesOf(outbound).filter((edge) => ![edge.callee, ...edge.via].some(inside))) add(e.caller, e.callee, kindOf(e, outbound), e);
  for (const q of inbound.quiet_callers) add(q.caller, [q.callee ?? "", ...q.via].find(inside) ?? "", "quiet", { flows: 0 });
  for (const f of [inbound, outbound].flatMap(failingNow).filter(({ caller, callee }) => inside(caller) || inside(callee))) {
    calls.set(`${f.caller}\n${f.callee}`, { ...f, kind: "failing" });
  }
  const all = [...calls.values()]
    .filter((c) => c.caller !== c.callee && !route.hide.includes(c.caller) && !route.hide.includes(c.callee))
    .sort((a, b) => weightOf(b) - weightOf(a));
  const news = all.filter((c) => c.kind === "real").slice(0, newCalls);
  const rank = (/** @type {Call} */ c) => (news.includes(c) ? -0.5 : (precedence[c.kind] ?? 0));
  return all.sort((a, b) => rank(a) - rank(b));
}

/**
 * Draws the most urgent calls. One inside the group comes from the column of callers, as in
 * the tables, so that every arrow goes from one column to the next.
 * @param {api.Pattern} group @param {api.EdgesAnswer} inbound @param {api.EdgesAnswer} outbound
 */
export function groupPicture({ pattern, services }, inbound, outbound) {
  const inside = matcher(pattern);
  const most = matchMedia("(max-width: 700px)").matches ? room.phone : room.wide;
  /** Each column's services, with those of the group that they have arrows with. @type {Record<Column, Map<string, string[]>>} */
  const columns = { in: new Map(), member: new Map(), out: new Map() };
  const calls = callsOf(inside, inbound, outbound);
  const busiest = Math.max(1, ...calls.map(weightOf));
  let taken = 0;
  const arrows = calls.flatMap(({ caller, callee, kind, ...counts }) => {
    /** @type {[Column, string][]} */
    const ends = inside(callee) ? [["in", caller], ["member", callee]] : [["member", caller], ["out", callee]];
    if (ends.some(([column, name]) => !columns[column].has(name) && columns[column].size >= most.boxes)) return [];
    if (++taken > most.arrows) return [];
    for (const [column, name] of ends) columns[column].set(name, [...(columns[column].get(name) ?? []), inside(callee) ? callee : caller]);
    return { from: ends[0].join(" "), to: ends[1].join(" "), kind, share: weightOf(counts) / busiest };
  });
  // Members go by name, so that they hold still. The others go beside them, so that few arrows cross.
  const members = [...columns.member.keys()].sort();
  /** @param {Column} column @param {string} title */
  const layerOf = (column, title) => {
    const height = (/** @type {string} */ name) => (columns[column].get(name) ?? []).reduce((sum, other, _, all) => sum + members.indexOf(other) / all.length, 0);
    const names = [...columns[column].keys()].sort().sort((a, b) => height(a) - height(b));
    return { title, boxes: names.map((name) => ({ id: `${column} ${name}`, kind: inside(name) ? "root" : "", content: serviceLink(name) })) };
  };
  const drawn = new Set([...members, ...columns.in.keys()].filter(inside));
  return arrows.length > 0 && h("section.panel.aside", { id: "group" },
    h("div.top", {}, h("h2", {}, "The group and its neighbours"),
      h("small", {}, `${count(drawn.size)} of its ${several(services, "service")}; the tables list every call`)),
    picture(`The services of ${pattern} and their neighbours`, [layerOf("in", "Callers"), layerOf("member", pattern), layerOf("out", "Callees")], arrows));
}
