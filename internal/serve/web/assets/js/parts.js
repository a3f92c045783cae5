// Small pieces that several views share.

import { addressesIn } from "./addresses.js";
import { h } from "./dom.js";
import { clock, percent, rate, unattributed } from "./format.js";
import { adjust, link, route } from "./route.js";
import { isOutdated } from "./store.js";
import { isRoutine, warningLine } from "./warnings.js";

/** @import {Child} from "./dom.js" */
/** @typedef {"final" | "provisional" | "doubtful" | "gone" | api.Certainty | api.Likely} State */

/** @type {Record<State, string>} */
const meanings = {
  final: "The count will never change.",
  provisional: "The caller is real. Only its count may still change, as late leases or flows come.",
  unconfirmed: "A new call, or the ghost of an address's previous tenant.",
  last_known: "Confirmed once. For an hour it has had only parked flows, which are counted under their last known owners.",
  real: "Not confirmed yet, but its addresses still act as their owners do.",
  ghost: "Its flows come from addresses that seem to have changed hands.",
  gone: "A late lease has given its flows to another edge.",
  possible: "Its flows stopped at a middlebox that relays here, or no probe counted its calls, or their direction is unknown. It has no count.",
  quiet: "It called in the hour before, and not in this range. Flows often stop when a service dies.",
  doubtful: "A real call, but this change may be chance, or late leases could undo it.",
  confirmed: "Every call on the path was seen in a settled window.",
};

/** The words in which the states and the warnings are explained. */
const terms = {
  "lease": "A scheduler's record of which workload held an address, and when. It may come minutes late.",
  "tenant": "The workload that holds an address. A ghost is a false caller: an earlier tenant, charged with the next one's calls.",
  "open, settled": "Time is counted in windows of 10 s. A late lease may move an open window's calls to another service, but not a settled one's.",
  "middlebox, relay": "A proxy or a gateway, and a call that it sends on.",
  "a time with ≤": "It began then or earlier.",
  "a rate with ?": "It has fallen only in open windows, where the rest may be charged to a ghost. Wait for those to settle.",
};

/** @param {State} state */
export const wordFor = (state) => (state === "real" || state === "ghost" ? `likely ${state}` : state.replace("_", " "));

/** @param {{confirmed?: boolean, last_known?: boolean, provisional: boolean, likely?: api.Likely}} row @returns {State} */
export function stateOf({ confirmed = true, last_known: lastKnown, provisional, likely }) {
  if (lastKnown) return "last_known";
  if (!confirmed) return likely ?? "unconfirmed";
  return provisional ? "provisional" : "final";
}

/** Gives a state by shape and by word, so that colour is never needed. @param {State} state @param {string} [meaning] */
export function badge(state, meaning = meanings[state]) {
  return h("span.badge", { class: state, title: `${wordFor(state)}: ${meaning}` }, h("i.mark", { "aria-hidden": "true" }), h("span", {}, wordFor(state)));
}

const parkedMeans = "Counted under their last known owners. A lease source that was passed over may still move them.";

/** @param {{flows: number, requests?: number, parked_flows?: number, parked_requests?: number, last_known?: boolean}} row */
export const parkedNote = ({ flows, requests = 0, parked_flows: parked = 0, parked_requests: logged = 0, last_known: lastKnown }) =>
  parked + logged > 0 && !lastKnown && h("span.via.doubt", { title: parkedMeans }, `${percent(parked + logged, flows + requests)} parked`);

/** @param {api.Coverage} [answer] The words about parked flows are given only if it may have some. */
export function legend(answer) {
  const states = /** @type {const} */ (["final", "provisional", "real", "unconfirmed", "ghost", "quiet", "possible"]);
  const entry = (/** @type {Child} */ term, /** @type {string} */ meaning) => h("div", {}, h("dt", {}, term), h("dd", {}, meaning));
  return h("dl.legend", {}, states.map((state) => entry(badge(state), meanings[state])),
    answer?.parking && [entry(badge("last_known"), meanings.last_known), entry(h("span.badge.doubtful", {}, "parked flows"), parkedMeans)],
    Object.entries(terms).map(([term, meaning]) => entry(term, meaning)));
}

/** Lets a long name wrap between its parts, rather than inside one. @param {string} name */
export const breakable = (name) => name.split(/(?<=[/_.:])/).map((part, i) => [i > 0 && h("wbr"), part]);

/** @param {string} service */
export function serviceLink(service) {
  return h("a.name", { href: link({ service }), class: service === unattributed && "unowned" }, breakable(service));
}

/** Links to who held an address. @param {string} text An address, with or without a port. @param {string} [network] @param {string} [at] */
export function addressLink(text, network, at) {
  return h("a.code", { href: link({ address: addressesIn(text)[0], network, at }), title: "Who held this address?" }, text);
}

/** @param {string} caller @param {string} callee */
export function whyLink(caller, callee) {
  const label = `Why ${caller} calls ${callee}`;
  return h("a.why", { href: link({ view: "explain", caller, callee }), title: label, "aria-label": label, "data-row-key": "e" }, "why");
}

/** @param {string} service */
export function hideButton(service) {
  const label = `Hide ${service}`;
  // The second click of a double one lands on the row that has moved up.
  const onclick = (/** @type {MouseEvent} */ event) => event.detail < 2 && adjust({ hide: [...route.hide, service] });
  return h("button.hide", { onclick, title: label, "aria-label": label, "data-row-key": "x" }, "×");
}

/** Rows are ranked by flows or requests, whichever they have more of. @param {{flows: number} & api.Logged} row */
export const weightOf = (row) => Math.max(row.flows, row.requests ?? 0);

/** Follows a rate that is of requests. Any other is of flows. */
export const inRequests = () => h("small.unit", { title: "Requests a second, by an access log" }, " req");

/** Gives a row's rate at the end of the range, which an average over the range can hide. @param {{latest?: api.Latest, last_seen?: string, by_requests?: boolean}} row */
export function latestRate({ latest, last_seen: last, by_requests: byRequests }) {
  const unit = byRequests && inRequests();
  if (!latest) return h("span.note", { title: "Not known, as the answer does not reach the end of the range." }, "–");
  if (latest.doubtful) return h("span.doubt", { title: "It seems to have fallen, but the missing flows may be charged to a ghost." }, `${rate(latest.rate)}?`, unit);
  return latest.stopped ? h("span.stopped", { title: last && `No ${byRequests ? "request" : "flow"} since ${clock(last)} UTC.` }, "stopped") : [rate(latest.rate), unit];
}

/** Names the far end of a row, if the page is about several. @param {"caller" | "callee"} side @param {{caller: string, callee?: string}} row @param {api.Coverage} answer */
export function member(side, row, answer) {
  const name = side === "caller" ? row.callee : row.caller;
  return answer.patterns && h("span.via", {}, side === "caller" ? "to " : "from ", name ? serviceLink(name) : "one of these");
}

/** Puts arrows between the stops of a path. @param {Child[]} stops */
export function chain(stops) {
  return h("span.chain", {}, stops.map((stop, i) => [i > 0 && [h("wbr"), h("span.arrow", {}, "→")], stop]));
}

/** Stands in for an answer that has not come. A failure is told at the top of the page. */
export const waiting = () => h("p.empty.waiting", {}, "No answer yet…");

/**
 * Says that a list is empty, without making that an all-clear.
 * @param {string} what @param {api.Coverage} answer
 * @param {boolean} [usual] Such a list is often empty, so only a fault is worth an alarm.
 */
export function nothing(what, answer, usual) {
  const lacking = answer.stale || answer.partial || isOutdated(answer);
  const none = `No ${what}${narrowing()}`;
  if (!lacking && answer.warnings.length === 0) return h("p.empty", {}, `${none} in this range.`);
  if (usual && !lacking && answer.warnings.every(isRoutine)) {
    return h("p.empty", {}, `${none} so far. A late lease may still change that for the newest calls.`);
  }
  return [
    answer.warnings.filter(isRoutine).map(warningLine),
    h("p.empty", {}, h("strong.caveat", {}, "Not an all-clear. "), `${none} found, but the warnings above may hide some.`),
  ];
}

/** Names the filters that the page's lists are under. The first page has no choice of regions. */
function narrowing() {
  const regions = route.service || route.caller ? [route.caller_region && `from ${route.caller_region}`, route.callee_region && `to ${route.callee_region}`] : [];
  const filters = [route.team && `team ${route.team}`, route.tier && `tier ${route.tier}`, ...regions].filter(Boolean);
  return filters.length > 0 ? ` (only ${filters.join(", ")})` : "";
}

/** @param {string} label @param {Child} value @param {Child} [detail] */
export function figure(label, value, detail) {
  return [h("span.label", {}, label), h("span.value", {}, value), h("span.detail", {}, detail)];
}

/**
 * @param {string} label
 * @param {string | number} value
 * @param {[string | number, string][]} options Each is a value and its text.
 * @param {(value: string) => void} choose
 */
export function picker(label, value, options, choose) {
  const onchange = (/** @type {Event} */ event) => choose(/** @type {HTMLSelectElement} */ (event.target).value);
  return h("select", { "aria-label": label, value: String(value), onchange },
    options.map(([option, text]) => h("option", { key: option, value: String(option) }, text)));
}

/** Says what the rows of ranges count. @param {api.Coverage} answer */
export function rangesNote({ ranges = {} }) {
  const names = Object.entries(ranges).map(([name, prefixes]) => `${name} (${prefixes.join(", ")})`);
  const shown = names.slice(0, 8).join(", ") + (names.length > 8 ? ` and ${names.length - 8} more` : "");
  return names.length > 0 && h("p.more", { key: "ranges" }, h("span", {}, `A range stands for any of its addresses with no known tenant, a scheduler's too: ${shown}.`));
}

/** Says where the probes lose sight of a call. @param {api.Coverage} answer */
export const dialledNote = (answer) =>
  answer.as_dialled && h("p.more", { key: "dialled" }, h("span", {}, "A call through a load balancer or machine with no probe and no route counts there, and not at its backend."));
