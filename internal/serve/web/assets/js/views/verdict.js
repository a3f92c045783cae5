// What an explanation comes to, in a sentence or two.

import { addressesIn } from "../addresses.js";
import { h } from "../dom.js";
import { asJudged, failingNow, isTotal, since } from "../failing.js";
import { clock, count, percent, several, sharedNetwork, workload } from "../format.js";
import { addressLink, badge, nothing, serviceLink, stateOf } from "../parts.js";
import { amend, link, range, route } from "../route.js";
import { ask, slow } from "../store.js";

/** @import {Child} from "../dom.js" */

/** @param {Child} mark @param {Child} text */
const line = (mark, text) => h("p.verdict", {}, mark, h("span", {}, text));

/** @param {string} caller @param {string} callee @param {api.ExplainAnswer} answer */
export function verdict(caller, callee, answer) {
  const { edges, hint } = answer;
  const [sure, unsure] = [edges.filter((e) => e.confirmed), edges.filter((e) => !e.confirmed)];
  if (unsure.length > 0) noteFlow(callee, hint?.via ?? unsure[0].via, answer.samples);
  const gone = unsure.length === 0 && !answer.partial && ghostGone(caller, callee, sure.length > 0);
  const others = withoutEdge(caller, callee);
  if (edges.length === 0) return [failures(answer), gone, others ?? (!gone && noEdge(answer))];
  // Each path is confirmed on its own, so nothing is said of the pair unless it holds for all.
  const mixed = sure.length > 0 && unsure.length > 0;
  const which = mixed && `The ${pathName(hint?.via ?? unsure[0].via)} is not confirmed. `;
  return [
    failures(answer),
    gone,
    unsure.some((e) => e.parked_flows) ? parked(unsure, which) : unsure.length > 0 && unconfirmed(hint, which),
    sure.length > 0 && confirmed(sure, [mixed, gone, others].some(Boolean)),
    others,
  ];
}

/** @param {string[]} via */
const pathName = (via) => (via.length > 0 ? `path via ${via.join(" → ")}` : "direct path");

/** @param {api.Edge[]} edges Those that are not confirmed. @param {Child} which */
function parked(edges, which) {
  return line(badge(edges.some((e) => e.last_known) ? "last_known" : "unconfirmed"),
    [which, `It has ${several(edges.reduce((n, e) => n + (e.parked_flows ?? 0), 0), "parked flow")}. A lease source that was passed over may still change the owner of an end, `,
      "or the way on from a middlebox. They are decided when that source is back, or is retired."]);
}

/** @param {api.Hint | undefined} hint @param {Child} which */
function unconfirmed(hint, which) {
  return line(badge(hint?.likely ?? "unconfirmed"), [
    which,
    hint?.summary ?? "No settled window has this path. Either the call is new, or an address below has changed hands and its lease is still on the way.",
    hint && h("span.decided", {}, hint.decided_at ? ` Settling will decide at about ${clock(hint.decided_at)} UTC.` : " Settling will decide, but it is held up."),
  ]);
}

/** @param {api.Edge[]} edges @param {boolean} named The pair has another path, which these don't vouch for. */
function confirmed(edges, named) {
  const real = named ? `Only the ${edges.map((e) => pathName(e.via)).join(" and the ")} ${edges.length > 1 ? "are" : "is"} known to be real.` : "The call is real: a settled window has it.";
  return edges.some((e) => e.provisional)
    ? line(badge("provisional"), `${real} Late leases or flows may still change its newest counts.`)
    : line(badge("final"), `${real} Every flow is in a final window, so these counts will never change.`);
}

/** @param {api.ExplainAnswer} answer */
function failures(answer) {
  const earlier = answer.failing.filter((f) => f.confirmed && !f.ongoing).map(asJudged);
  const flows = (/** @type {api.Failing} */ f) => (f.relay || f.front ? ["the calls from ", serviceLink(f.caller), " to ", serviceLink(f.callee)] : "its calls");
  return [
    failingNow(answer).map((f) => line(h("strong.caveat", {}, f.relay && f.caller !== route.caller ? `${f.spared ? "may be " : ""}hit` : "failing"), [
      `As of ${clock(f.last_failed ?? answer.to)} UTC, ${percent(f.recent_failed, f.recent_flows)} of `, flows(f), ` ${f.by_requests ? "had an error or no reply" : "were refused or had no answer"}. That began at ${since(f, " UTC")}.`,
      isTotal(f, { caller: route.caller, callee: route.callee }) && " All of the newest have failed.",
    ])),
    earlier.map((f) => line(h("strong.note", {}, f.inconclusive ? "too few to judge" : "failed earlier"), [
      `${count(f.failed)} of `, flows(f), ` failed from ${since(f)} until ${clock(f.ended ?? f.last_failed ?? answer.to)} UTC.`,
      f.inconclusive && (f.unrecovered ? " No call has got through since to show that it is over." : " So few may be chance."),
    ])),
  ];
}

/** @param {api.ExplainAnswer} answer */
function noEdge(answer) {
  const rejected = answer.failing.find((f) => f.front);
  if (rejected) return line(h("strong.note", {}, "rejected"), ["None of its calls got through. They were rejected on the way, at ", serviceLink(rejected.callee), "."]);
  return h("section.panel", {}, nothing("such edge", answer),
    h("p.empty", {}, "If this range had it as unconfirmed, it was a ghost: a late lease has moved its flows to the address's real owner."));
}

/**
 * The cluster forgets a ghost, so one flow of an unconfirmed path goes into the page's address.
 * A reload, or whoever gets the link, can then ask whose it turned out to be.
 * @param {string} callee @param {string[]} via @param {api.Sample[]} samples
 */
function noteFlow(callee, via, samples) {
  const sample = samples.find((s) => s.dst_holder.service === (via[0] ?? callee));
  if (route.flow || !sample) return;
  const end = (/** @type {string} */ address, /** @type {api.Holder} */ holder) => [addressesIn(address)[0], holder.network].filter(Boolean).join("@");
  amend({ flow: sample.time, src: end(sample.src, sample.src_holder), dst: via.length === 0 ? end(sample.dst, sample.dst_holder) : undefined });
}

/**
 * Says whose the noted flow was, if one of its ends now has another owner. One flow does not speak for a pair that has others.
 * @param {string} caller @param {string} callee @param {boolean} real
 */
function ghostGone(caller, callee, real) {
  const at = route.flow;
  const moved = [[route.src, caller], [route.dst, callee]].flatMap(([end, was]) => {
    if (!at || !end) return [];
    const [address, network] = end.split(/@(.*)/);
    const owner = ask("whois", { address, network: network ?? sharedNetwork, at }, { every: slow, aside: "owner of its address" });
    if (!owner || owner.service === was) return [];
    return [[" At ", clock(owner.at, 3), ", ", addressLink(address, network, at), " belonged to ", serviceLink(owner.service), ` (${workload(owner)}), and not to ${was}.`]];
  });
  return moved.length > 0 && line(badge("gone"), [real ? "A late lease has moved some flows that it had." : "It was a ghost, and a late lease has moved its flows.", moved]);
}

/** @param {api.PossibleCaller} p @param {string} callee */
function uncounted(p, callee) {
  const pair = [serviceLink(p.caller), p.reason === "witnessed" ? " to " : " and ", serviceLink(p.callee ?? callee), p.via && [" via ", serviceLink(p.via)]];
  if (p.reason === "undirected") return ["Datagrams passed between ", pair, ", and nothing shows which is the client."];
  return ["A probe saw calls from ", pair, p.failed && " fail", ". It left them to another probe to count, and none reported that."];
}

/** Explains a relay, or a possible or a quiet caller. Those are no edges. @param {string} caller @param {string} callee */
function withoutEdge(caller, callee) {
  const answer = ask("edges", { caller, callee, ...range(), limit: 10 }, { every: slow });
  if (!answer || answer.total_possible - (answer.total_logged ?? 0) + answer.total_quiet + answer.relays.length === 0) return undefined;
  return [
    answer.relays.map((r) => line(badge(stateOf(r)), [
      serviceLink(r.caller), ` is a middlebox, and sent ${r.flows > 0 ? several(r.flows, "flow") : several(r.requests ?? 0, "request")} to `, serviceLink(r.callee), ". Those are relays, which are never added to the edges.",
    ])),
    answer.quiet_callers.map((q) => line(badge("quiet"), [
      serviceLink(q.caller), ` last called by ${clock(q.last_seen)} UTC, and not in this range. Flows often stop when a service dies.`,
    ])),
    answer.possible_callers.filter((p) => !p.logged).map((p) => line(badge("possible"), p.reason !== "unresolved" ? uncounted(p, callee) : [
      serviceLink(p.caller), " sent flows into ", serviceLink(p.via), ", which relays to ", serviceLink(callee), ", so they may have gone there. ",
      p.unlikely ? "That is unlikely: all its logged requests went to other backends. A connection that is still open has no line yet. " :
      "That is not known: addresses and ports can't show which caller of a middlebox reached which backend, and no route says where these flows went. ",
      h("a.why", { href: link({ view: "explain", caller: p.caller, callee: p.via }) }, `See its flows into ${p.via}`),
    ])),
  ];
}
