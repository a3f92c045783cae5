// What is failing in the whole fleet, for the first page.

import { h } from "../dom.js";
import { clock, count } from "../format.js";
import { hideButton, nothing, serviceLink } from "../parts.js";
import { range, route } from "../route.js";
import { ask } from "../store.js";
import { rowLimit, table } from "../table.js";

const namesShown = 3;

/** @param {string} label @param {string[]} [names] @param {number} [total] */
function some(label, names = [], total = names.length) {
  const shown = names.slice(0, namesShown);
  return total > 0 && h("span.via", {}, label, " ", shown.map((name, i) => [i > 0 && ", ", serviceLink(name)]), total > shown.length && ` and ${count(total - shown.length)} more`);
}

export const askFailing = () => ask("failing", { ...range(), limit: rowLimit() }, { every: 2000 });

/** @param {api.FailingAnswer} answer */
export function failingServices(answer) {
  const seen = h("p.more", {}, h("span", {}, answer.connections_only ? "Only connections are seen, not errors or slowness." : "Errors are seen only in the calls that an access log shows."));
  if (answer.total === 0 && !answer.total_spared) return [nothing("failing services", answer), seen];
  const [roots, others] = [answer.services.filter((s) => s.root), answer.services.filter((s) => !s.root)];
  /** @type {Pick<import("../table.js").Table<api.FailingService>, "key" | "service" | "columns">} */
  const shared = {
    key: (s) => s.service, service: (s) => s.service,
    columns: [
      { title: "Service", kind: "subject", cell: (s) => [serviceLink(s.service), s.or_beyond && h("span.via.doubt", {}, "or a service beyond it"), some(s.may_be_cut_off ? "may be cut off from" : "can't reach", s.needs), some("rejected at", s.rejected_at), some("no longer relayed by", s.unrelayed_by), some("called by", s.victims, s.callers)] },
      { title: "Callers", kind: "number", cell: (s) => count(s.callers) },
      { title: "Since", kind: "since", cell: (s) => `${s.or_earlier ? "≤ " : ""}${clock(s.since)}` },
      { title: "", kind: "actions", cell: (s) => hideButton(s.service) },
    ],
  };
  const when = route.to === null && !answer.stale ? "now" : `at ${clock(answer.stale ? answer.as_of : answer.to)}`;
  return h("section.panel.roots", {},
    table({ ...shared, id: "failing-roots", title: `Failing ${when}`, note: "look here first", alarming: true, rows: roots, total: others.length > 0 ? roots.length : answer.total }),
    table({ ...shared, id: "failing-others", title: "Also failing", note: "a root may explain these", first: 6, rows: others, total: others.length > 0 ? answer.total - roots.length : 0 }),
    table({ ...shared, id: "failing-spared", title: "Perhaps failing", note: "a middlebox reaches them only in part", first: 6, rows: answer.spared ?? [], total: answer.total_spared ?? 0 }),
    seen);
}
