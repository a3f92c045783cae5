// Small pieces that several views share.

import { h } from "./dom.js";
import { unattributed } from "./format.js";
import { adjust, link, route } from "./route.js";
import { isPending, warningLine } from "./warnings.js";

/** @import {Child} from "./dom.js" */
/** @typedef {"final" | "provisional" | "doubtful" | api.Certainty} State */

/** @type {Record<State, string>} */
const meanings = {
  final: "The count will never change.",
  provisional: "A real call, but late leases or flows may change its count.",
  unconfirmed: "A new call, or the ghost of an address's previous tenant.",
  possible: "Its flows stopped at a middlebox that relays here. It has no count.",
  quiet: "It called in the hour before, and not in this range. Flows often stop when a service dies.",
  doubtful: "A real call, but late leases could still undo this change.",
  confirmed: "Every call on the path was seen in a settled window.",
};

/** @param {{confirmed?: boolean, provisional: boolean}} row @returns {State} */
export function stateOf({ confirmed = true, provisional }) {
  if (!confirmed) return "unconfirmed";
  return provisional ? "provisional" : "final";
}

/** Gives a state by shape and by word, so that colour is never needed. @param {State} state */
export function badge(state) {
  return h("span.badge", { class: state, title: meanings[state] }, h("i.mark", { "aria-hidden": "true" }), state);
}

export function legend() {
  const states = /** @type {const} */ (["final", "provisional", "unconfirmed", "quiet", "possible"]);
  return h("dl.legend", {}, states.map((state) => h("div", {}, h("dt", {}, badge(state)), h("dd", {}, meanings[state]))));
}

/** @param {string} service */
export function serviceLink(service) {
  return h("a.name", { href: link({ service }), title: service, class: service === unattributed && "unowned" }, service);
}

/** Links to who held an address. @param {string} text An address, with or without a port. @param {string} [network] @param {string} [at] */
export function addressLink(text, network, at) {
  return h("a.code", { href: link({ address: addressIn(text), network, at }), title: "Who held this address?" }, text);
}

/** Returns the IP address that text looks like, without any port. @param {string} text */
export function addressIn(text) {
  const match = /^(\d{1,3}(?:\.\d{1,3}){3})(?::\d+)?$|^\[([\da-f:.]+)\](?::\d+)?$|^([\da-f]*:[\da-f]*:[\da-f:.]*)$/i.exec(text);
  return match?.slice(1).find(Boolean);
}

/** @param {string} caller @param {string} callee */
export function whyLink(caller, callee) {
  const label = `Why ${caller} calls ${callee}`;
  return h("a.why", { href: link({ view: "explain", caller, callee }), title: label, "aria-label": label, "data-row-key": "e" }, "why");
}

/** @param {string} service */
export function hideButton(service) {
  const label = `Hide ${service}`;
  const onclick = () => adjust({ hide: [...route.hide, service] });
  return h("button.hide", { onclick, title: label, "aria-label": label, "data-row-key": "x" }, "×");
}

/** Puts arrows between the stops of a path. @param {Child[]} stops */
export function chain(stops) {
  return h("span.chain", {}, stops.map((stop, i) => [i > 0 && h("span.arrow", {}, "→"), stop]));
}

/** Stands in for an answer that has not come. A failure is told at the top of the page. */
export const waiting = () => h("p.empty.waiting", {}, "No answer yet…");

/** Says that a list is empty, without making that an all-clear. @param {string} what @param {api.Coverage} answer */
export function nothing(what, answer) {
  const doubt = answer.warnings.length > 0 || answer.stale || answer.partial;
  if (!doubt) return h("p.empty", {}, `No ${what} in this range.`);
  return [
    answer.warnings.filter(isPending).map(warningLine),
    h("p.empty", {}, h("strong.caveat", {}, "Not an all-clear. "), `No ${what} found, but the warnings above may hide some.`),
  ];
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
