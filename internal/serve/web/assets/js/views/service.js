// A service's page. Its four tabs each give their answer in short, so the first
// screen says who calls it, how sure that is, what changed and what else breaks.

import { h } from "../dom.js";
import { hitCallers } from "../failing.js";
import { averageRate, count, percent, several } from "../format.js";
import { outageChips } from "../outages.js";
import { breakable, figure, serviceLink } from "../parts.js";
import { regionPickers } from "../regions.js";
import { adjust, link, range, route } from "../route.js";
import { ask, refreshOn, slow } from "../store.js";
import { teamFilter, teamTags } from "../teams.js";
import { clusterStatus } from "../time.js";
import { timeline } from "../timeline.js";
import { askBlast, blastTab, blastTotals } from "./blast.js";
import { askEdges, callsTab } from "./calls.js";
import { askChanges, changesTab, compared } from "./changes.js";
import { noteVisit } from "./home.js";
import { hopsTab } from "./hops.js";

/** @import {Child} from "../dom.js" */
/** @import {View} from "../main.js" */

const unknown = "…";

/** @param {string} service @returns {View} */
export function serviceView(service) {
  const inbound = askEdges(service, "caller");
  if (inbound && inbound.total > 0) noteVisit(service);
  // The slower answers must not go on saying that all is well, or that it is not.
  if (inbound) refreshOn(service, inbound.total_ongoing > 0);
  const blast = route.view === "blast" ? askBlast(service) : askBlast(service, { limit: 1 }, "blast radius");
  const tabs = [
    { view: undefined, summary: callsSummary(inbound), body: () => callsTab(service, inbound) },
    { view: "changes", summary: changesSummary(service, inbound), body: () => changesTab(service, inbound) },
    { view: "blast", summary: blastSummary(blast, inbound), body: () => blastTab(service, blast, inbound) },
    { view: "hops", summary: hopsSummary(service, inbound), body: () => hopsTab(service) },
  ];
  const current = tabs.find((tab) => tab.view === route.view) ?? tabs[0];
  return {
    title: service,
    ranged: true,
    body: [
      h("div.heading", {}, h("h1", {}, breakable(service)), inbound?.patterns ? h("span.tag", {}, several(inbound.patterns[0].services, "service")) : role(service),
        teamTags(service), outageChips(service), suggestions(inbound?.suggestions ?? []), regionPickers(clusterStatus()), teamFilter(), hiddenServices()),
      h("nav.tabs", { "aria-label": "Views of this service" }, tabs.map((tab, i) =>
        h("a.figure", { href: link({ service, view: tab.view, depth: route.depth }), "aria-current": tab === current && "page", "aria-keyshortcuts": i + 1 }, tab.summary))),
      timeline("in", { callee: service }),
      current.body(),
    ],
  };
}

/** @param {string} service */
function role(service) {
  const match = ask("services", { q: service, limit: 1 }, { every: 6 * slow, aside: "service's role" })?.services[0];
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

/** @param {number} n @param {string} what */
const alarm = (n, what) => n > 0 && h("span.caveat", {}, `${count(n)} ${what}`);

/** Counts the callers in trouble now. Every tab takes them from the one answer, so that all agree. @param {api.EdgesAnswer} [inbound] */
const victims = (inbound) => (inbound ? [alarm(inbound.total_ongoing, "failing"), alarm(hitCallers(inbound), "hit")] : []);

/**
 * Marks figures that may be too low, even while their own tab is not the one open.
 * @param {api.Coverage} answer @param {boolean} [empty] The figure is zero.
 */
function caveat(answer, empty) {
  if (answer.stale || answer.partial) return h("span.caveat", {}, "incomplete");
  return empty && answer.warnings.length > 0 && h("span.caveat", {}, "no all-clear");
}

/** @param {number} n */
const real = (n) => n > 0 && h("span.news", {}, `${count(n)} new, likely real`);

/** @param {number} n */
const ghosts = (n) => n > 0 && h("span.lesser", {}, several(n, "likely ghost"));

/** @param {Child[]} details @param {string} otherwise */
const anyOf = (details, otherwise) => (details.some(Boolean) ? details : h("span.lesser", {}, otherwise));

/** @param {api.EdgesAnswer} [answer] @returns {Child} */
function callsSummary(answer) {
  if (!answer) return figure("Who calls it", unknown);
  const { total, unconfirmed, total_likely_real: likelyReal, total_likely_ghosts: likelyGhosts, total_last_known: lastKnown = 0 } = answer;
  return figure("Who calls it", [amount(total - unconfirmed, total - unconfirmed === 1 ? "confirmed edge" : "confirmed edges"), caveat(answer, total === 0)],
    anyOf([
      ...victims(answer), real(likelyReal), doubt(lastKnown, "last known"), doubt(unconfirmed - lastKnown - likelyReal - likelyGhosts, "unconfirmed"),
      doubt(answer.total_quiet, "quiet"), doubt(answer.total_possible - (answer.total_logged ?? 0) - (answer.total_unlikely ?? 0), "possible"), ghosts(likelyGhosts),
      answer.total_inconclusive > 0 && h("span.lesser", {}, `${count(answer.total_inconclusive)} with a few failures`),
    ], "none unconfirmed"));
}

/** @param {string} service @param {api.EdgesAnswer} [inbound] @returns {Child} */
function changesSummary(service, inbound) {
  const aside = route.view === "changes" ? "" : "changes";
  const [callers, callees] = [askChanges(service, "caller", {}, aside), askChanges(service, "callee", {}, aside)];
  if (!callers || !callees) return figure("What changed", unknown);
  if (!compared(callers)) return figure("What changed", "Nothing to compare with", anyOf(victims(inbound), "one of the ranges was not watched"));
  // A call within a group is among both its callers and its callees.
  const inner = callers.patterns && askChanges(service, "caller", { caller: service, limit: 1 }, "changes within the group");
  if (callers.patterns && !inner) return figure("What changed", unknown);
  const both = (/** @type {(answer: api.ChangesAnswer) => number} */ of) => Math.max(of(callers), of(callees), of(callers) + of(callees) - (inner ? of(inner) : 0));
  const [likelyReal, likelyGhosts] = [both((a) => a.doubtful.total_likely_real), both((a) => a.doubtful.total_likely_ghosts)];
  return figure("What changed",
    [amount(both((a) => a.total_new), "new"), amount(both((a) => a.total_vanished), "gone"), amount(both((a) => a.total_changed), "up or down"), caveat(callers) || caveat(callees)],
    anyOf([
      ...victims(inbound), alarm(callees.total_ongoing, "failing to reach"),
      real(likelyReal), doubt(both((a) => a.doubtful.total_new) - likelyReal - likelyGhosts, "perhaps new"),
      doubt(both((a) => a.doubtful.total_vanished), "perhaps gone"), doubt(both((a) => a.doubtful.total_changed), "perhaps up or down"),
    ], "in its callers and callees"));
}

/** @param {api.BlastAnswer} [answer] @param {api.EdgesAnswer} [inbound] @returns {Child} */
function blastSummary(answer, inbound) {
  if (!answer) return figure("What else breaks", unknown);
  const { confirmed, doubtful } = blastTotals(answer);
  const { total, faint, likely_ghosts: ghostly, unlikely = 0 } = answer.ranked;
  // Only the ranking follows a choice of team or tier.
  const folded = route.team || route.tier ? Infinity : ghostly + unlikely;
  const remote = confirmed + doubtful - folded - (total - faint);
  return figure("What else breaks", [amount(total - faint, total - faint === 1 ? "service" : "services"), caveat(answer, confirmed === 0)], [
    victims(inbound), h("span.lesser", {}, `within ${several(Number(route.depth ?? 3), "call")}`), remote > 0 && h("span", { title: "They barely depend on it, or only through a service that much of the fleet calls. Report the first number." }, `+ ${count(remote)} remotely`),
    doubtful > folded && h("span.doubt", {}, `${count(doubtful - folded)} doubtful`),
  ]);
}

/** @param {string} service @param {api.EdgesAnswer} [edges] @returns {Child} */
function hopsSummary(service, edges) {
  const answer = ask("hops", { callee: service, ...range(), limit: 1 }, { every: slow, aside: "flows on the wire" });
  if (!answer) return figure("On the wire", unknown);
  return figure("On the wire", [h("span.amount", {}, h("b", {}, averageRate(answer.flows, answer)), " flows/s in"), caveat(answer)], [
    // The other tabs count edges, each once. Here a middlebox's relays stand in for the edges through it.
    edges && edges.relays.length > 0 && h("span", {}, "relays included"),
    edges && h("span.lesser", {}, `${percent(edges.unattributed_flows, edges.flows)} unattributed`),
  ]);
}
