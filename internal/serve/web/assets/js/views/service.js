// A service's page. Its four tabs each give their answer in short, so the first
// screen says who calls it, how sure that is, what changed and what else breaks.

import { h } from "../dom.js";
import { averageRate, count, percent, several } from "../format.js";
import { figure, serviceLink } from "../parts.js";
import { adjust, link, range, route } from "../route.js";
import { ask, slow } from "../store.js";
import { rowLimit } from "../table.js";
import { timeline } from "../timeline.js";
import { askBlast, blastTab, blastTotals } from "./blast.js";
import { callsTab } from "./calls.js";
import { askChanges, changeCount, changesTab, compared } from "./changes.js";
import { noteVisit } from "./home.js";
import { hopsTab } from "./hops.js";

/** @import {Child} from "../dom.js" */
/** @import {View} from "../main.js" */

const unknown = "…";

/** @param {string} service @returns {View} */
export function serviceView(service) {
  const inbound = ask("edges", { callee: service, ...range(), limit: rowLimit("caller") });
  if (inbound && inbound.total > 0) noteVisit(service);
  const tabs = [
    { view: undefined, summary: callsSummary(inbound), body: () => callsTab(service, inbound) },
    { view: "changes", summary: changesSummary(service), body: () => changesTab(service) },
    { view: "blast", summary: blastSummary(service), body: () => blastTab(service) },
    { view: "hops", summary: hopsSummary(inbound), body: () => hopsTab(service) },
  ];
  const current = tabs.find((tab) => tab.view === route.view) ?? tabs[0];
  return {
    title: service,
    ranged: true,
    body: [
      h("div.heading", {}, h("h1", {}, service), role(service), suggestions(inbound?.suggestions ?? []), hiddenServices()),
      h("nav.tabs", { "aria-label": "Views of this service" }, tabs.map((tab, i) =>
        h("a.figure", { href: link({ service, view: tab.view }), "aria-current": tab === current && "page", "aria-keyshortcuts": i + 1 }, tab.summary))),
      timeline("Flows in", { callee: service }),
      current.body(),
    ],
  };
}

/** @param {string} service */
function role(service) {
  const match = ask("services", { q: service, limit: 1 }, { every: 6 * slow, aside: "role" })?.services[0];
  return match?.name === service && match.role !== "service" && h("span.tag", {}, match.role);
}

/** @param {string[]} names */
function suggestions(names) {
  return names.length > 0 && h("p.chips", { id: "suggestions" }, h("span.note", {}, "Did you mean"), names.map(serviceLink));
}

function hiddenServices() {
  const show = (/** @type {string} */ name) => () => adjust({ hide: route.hide.filter((other) => other !== name) });
  return route.hide.length > 0 && h("p.chips.muted", {}, h("span.note", {}, "Hidden"),
    route.hide.map((name) => h("button", { key: name, onclick: show(name), title: `Show ${name} again` }, `${name} ×`)));
}

/** @param {number} n @param {string} what */
const amount = (n, what) => h("span.amount", {}, h("b", {}, count(n)), ` ${what}`);

/** @param {number} n @param {string} what */
const doubt = (n, what) => n > 0 && h("span.doubt", {}, `+ ${count(n)} ${what}`);

/** @param {{total_failing: number}} answer */
const failing = (answer) => answer.total_failing > 0 && h("span.caveat", {}, `${count(answer.total_failing)} failing`);

/**
 * Marks figures that may be too low, even while their own tab is not the one open.
 * @param {api.Coverage} answer @param {boolean} [empty] The figure is zero.
 */
function caveat(answer, empty) {
  if (answer.stale || answer.partial) return h("span.caveat", {}, "incomplete");
  return empty && answer.warnings.length > 0 && h("span.caveat", {}, "no all-clear");
}

/** @param {api.EdgesAnswer} [answer] @returns {Child} */
function callsSummary(answer) {
  if (!answer) return figure("Who calls it", unknown);
  const { total, unconfirmed, total_quiet: quiet, total_possible: possible } = answer;
  return figure("Who calls it", [amount(total - unconfirmed, total - unconfirmed === 1 ? "confirmed edge" : "confirmed edges"), caveat(answer, total === 0)],
    answer.total_failing + unconfirmed + quiet + possible > 0
      ? [failing(answer), doubt(unconfirmed, "unconfirmed"), doubt(quiet, "quiet"), doubt(possible, "possible")]
      : "none unconfirmed");
}

/** @param {string} service @returns {Child} */
function changesSummary(service) {
  const answer = askChanges({ callee: service }, "summary");
  if (!answer) return figure("What changed", unknown);
  if (!compared(answer)) return figure("What changed", "Nothing to compare with", "one of the ranges was not watched");
  const { total_new: added, total_vanished: gone, total_changed: changed } = answer.doubtful;
  return figure("What changed",
    [amount(answer.total_new, "new"), amount(answer.total_vanished, "gone"), amount(answer.total_changed, "up or down"), caveat(answer)],
    changeCount(answer.doubtful) + answer.total_failing > 0
      ? [failing(answer), doubt(added, "perhaps new"), doubt(gone, "perhaps gone"), doubt(changed, "perhaps up or down")]
      : "callers, against the range before");
}

/** @param {string} service @returns {Child} */
function blastSummary(service) {
  const answer = askBlast(service, "summary");
  if (!answer) return figure("What else breaks", unknown);
  const { confirmed, doubtful } = blastTotals(answer);
  return figure("What else breaks", [amount(confirmed, confirmed === 1 ? "service" : "services"), caveat(answer, confirmed === 0)],
    [h("span", {}, `within ${several(Number(route.depth ?? 3), "call")}`), doubt(doubtful, "doubtful")]);
}

/** @param {api.EdgesAnswer} [answer] @returns {Child} */
function hopsSummary(answer) {
  if (!answer) return figure("On the wire", unknown);
  return figure("On the wire", [h("span.amount", {}, h("b", {}, averageRate(answer.flows, answer)), " flows/s in"), caveat(answer)],
    `${percent(answer.unattributed_flows, answer.flows)} unattributed`);
}
