// What changed between the range and an earlier one of the same length.

import { h } from "../dom.js";
import { count, rate, span } from "../format.js";
import { badge, hideButton, nothing, picker, serviceLink, stateOf, waiting, whyLink } from "../parts.js";
import { adjust, range, route } from "../route.js";
import { ask, slow } from "../store.js";
import { filterBox, rowLimit, table } from "../table.js";
import { now } from "../time.js";
import { about } from "./calls.js";

/** @import {Column} from "../table.js" */
/** @import {Side} from "./calls.js" */

/** @type {[string, string][]} */
const baselines = [["", "the range before"], ["3600", "an hour earlier"], ["86400", "a day earlier"], ["604800", "a week earlier"]];

/** @param {{caller?: string, callee?: string}} ends @param {string} [aside] Set if only the counts are wanted. */
export function askChanges(ends, aside) {
  const baseTo = (route.to ?? now()) - Number(route.base) * 1000;
  const base = baseTo > route.seconds * 1000 ? range({ seconds: route.seconds, to: baseTo }) : null;
  const params = { ...ends, ...range(), base_from: base?.from, base_to: base?.to, limit: aside ? undefined : rowLimit("changes") };
  return ask("changes", params, { every: slow, aside });
}

/** @param {string} service */
export function changesTab(service) {
  const [callers, callees] = [askChanges(about(service, "caller")), askChanges(about(service, "callee"))];
  return h("section.panel", {},
    h("div.top", {},
      h("h2", {}, "Changes"),
      picker("Compare with", route.base ?? "", baselines.map(([value, text]) => [value, `Against ${text}`]), (base) => adjust({ base })),
      h("span.note", {}, callers && span(callers.base_from, callers.base_to)),
      filterBox("changes", "Filter services")),
    h("div.columns", {},
      h("div", {}, callers ? groups("caller", callers) : waiting()),
      h("div", {}, callees ? groups("callee", callees) : waiting())));
}

/** @param {Side} side @param {api.ChangesAnswer} answer */
function groups(side, answer) {
  if (answer.total_new + answer.total_vanished + answer.total_changed === 0) return nothing(`changes in ${side}s`, answer);
  const name = (/** @type {api.Change} */ c) => c[side];
  /** @type {Column<api.Change>[]} */
  const columns = [
    { title: "Service", kind: "subject", cell: (c) => serviceLink(c[side]) },
    { title: "Before", kind: "number", cell: (c) => rate(c.base_rate) },
    { title: "Flows/s", kind: "number", cell: (c) => rate(c.rate) },
    { title: "Change", kind: "number wide", cell: difference },
    { title: "State", kind: "state", cell: (c) => badge(stateOf(c)) },
    { title: "", kind: "actions", cell: (c) => [c.rate > 0 && whyLink(c.caller, c.callee), hideButton(c[side])] },
  ];
  const shared = { columns, first: 6, filter: "changes", key: name, service: name };
  const sure = answer.new.filter((c) => c.confirmed);
  const cut = answer.total_new > answer.new.length;
  return [
    table({ ...shared, id: `new-${side}s`, title: `New ${side}s`, rows: sure }),
    table({ ...shared, id: `vanished-${side}s`, title: `Vanished ${side}s`, rows: answer.vanished, total: answer.total_vanished }),
    table({ ...shared, id: `changed-${side}s`, title: `Sharply changed ${side}s`, rows: answer.changed, total: answer.total_changed }),
    table({
      ...shared, id: `ghost-${side}s`, title: `New ${side}s, unconfirmed`, doubtful: true,
      note: cut ? "the hidden ones may be confirmed" : "may be ghosts of previous tenants",
      rows: answer.new.filter((c) => !c.confirmed), total: answer.total_new - sure.length,
    }),
  ];
}

/** @param {api.Change} change */
function difference(change) {
  if (change.base_rate === 0) return "new";
  if (change.rate === 0) return "gone";
  const factor = change.rate / change.base_rate;
  return factor >= 1 ? `▲ ${rate(factor)}×` : `▼ ${count(Math.floor(100 * (1 - factor)))}%`;
}
