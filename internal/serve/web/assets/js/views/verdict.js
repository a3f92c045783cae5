// What an explanation comes to, in a sentence or two.

import { addressesIn } from "../addresses.js";
import { h } from "../dom.js";
import { clock, workload } from "../format.js";
import { addressLink, badge, serviceLink } from "../parts.js";
import { link, placeName, range } from "../route.js";
import { ask, slow } from "../store.js";

/** @import {Child} from "../dom.js" */

/** So many of a vanished edge's flows are traced to their owners. */
const tracedFlows = 3;

/** The samples of the edge on show while it was unconfirmed. The cluster forgets a ghost. */
let seen = { place: "", samples: /** @type {api.Sample[]} */ ([]) };

/** @param {Child} mark @param {Child} text */
const line = (mark, text) => h("p.verdict", {}, mark, h("span", {}, text));

/** @param {string} caller @param {string} callee @param {api.ExplainAnswer} answer */
export function verdict(caller, callee, answer) {
  const { edges, hint } = answer;
  if (edges.length === 0) return ghostGone(answer) ?? withoutEdge(caller, callee);
  const unconfirmed = edges.some((e) => !e.confirmed);
  if (!unconfirmed || answer.samples.length > 0) seen = { place: placeName(), samples: unconfirmed ? answer.samples : [] };
  if (unconfirmed) {
    return line(badge(hint?.likely ?? "unconfirmed"), [
      hint?.summary ?? "No settled window has this pair. Either the call is new, or an address below has changed hands and its lease is still on the way.",
      hint && h("span.decided", {}, hint.decided_at ? ` Settling will decide at about ${clock(hint.decided_at)} UTC.` : " Settling will decide, but it is held up."),
    ]);
  }
  if (edges.some((e) => e.provisional)) {
    return line(badge("provisional"), "The call is real: a settled window has it. Late leases or flows may still change its newest counts.");
  }
  return line(badge("final"), "Every flow is in a final window, so these counts will never change.");
}

/** Says whose flows an edge had, if it went while it was on show and they now have other owners. @param {api.ExplainAnswer} answer */
function ghostGone(answer) {
  if (seen.place !== placeName() || answer.partial) return undefined;
  const inRange = seen.samples.filter((s) => Date.parse(s.time) >= Date.parse(answer.from) && Date.parse(s.time) < Date.parse(answer.to));
  const ends = inRange.slice(0, tracedFlows).flatMap((s) => [{ end: s.src, was: s.src_holder, at: s.time }, { end: s.dst, was: s.dst_holder, at: s.time }]);
  const byAddress = new Map(ends.map((one) => [addressesIn(one.end)[0], one]));
  const moved = [...byAddress].flatMap(([address, { was, at }]) => {
    const owner = ask("whois", { address, network: was.network ?? "(shared)", at }, { every: slow, aside: "ghost" });
    if (!owner || owner.service === was.service) return [];
    return [[" At ", clock(at, 3), ", ", addressLink(address, was.network, at), " belonged to ", serviceLink(owner.service), ` (${workload(owner)}), and not to ${was.service}.`]];
  });
  return moved.length > 0 ? line(badge("gone"), ["It was a ghost, and a late lease has moved its flows.", moved]) : undefined;
}

/** Explains a possible or a quiet caller, which has no edge. @param {string} caller @param {string} callee */
function withoutEdge(caller, callee) {
  const answer = ask("edges", { caller, callee, ...range(), limit: 10 }, { every: slow });
  if (!answer || answer.total_possible + answer.total_quiet === 0) return undefined;
  return [
    answer.quiet_callers.map((q) => line(badge("quiet"), [
      serviceLink(q.caller), ` last called by ${clock(q.last_seen)} UTC, and not in this range. Flows often stop when a service dies.`,
    ])),
    answer.possible_callers.map((p) => line(badge("possible"), [
      serviceLink(p.caller), " sent flows into ", serviceLink(p.via), ", which relays to ", serviceLink(callee), ", so they may have gone there. ",
      "That is not known: addresses and ports can't show which caller of a middlebox reached which backend, and no route says where these flows went. ",
      h("a.why", { href: link({ view: "explain", caller: p.caller, callee: p.via }) }, `See its flows into ${p.via}`),
    ])),
  ];
}
