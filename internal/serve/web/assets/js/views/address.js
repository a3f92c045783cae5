// Who held an address: at one instant, and over the range.

import { extent } from "../chart.js";
import { h } from "../dom.js";
import { clock, duration, iso, reasons, span } from "../format.js";
import { serviceLink, waiting } from "../parts.js";
import { range, route } from "../route.js";
import { ask } from "../store.js";
import { table } from "../table.js";

/** @import {View} from "../main.js" */

/** @param {string} address @returns {View} */
export function addressView(address) {
  const history = ask("whois/history", { address, ...range() });
  const holder = ask("whois", { address, at: route.at ?? (route.to === null ? undefined : iso(route.to)) });
  return {
    title: address,
    ranged: true,
    body: [
      h("div.heading", {}, h("h1.code", {}, address)),
      holder && h("p.verdict", {}, h("span", {},
        `At ${clock(holder.at, 3)} UTC `,
        holder.reason ? `nobody held it: ${reasons[holder.reason]}.` : ["it was held by ", serviceLink(holder.service), `, workload ${holder.workload}.`],
        holder.settled ? " No late lease can change that." : " A late lease may still change that.")),
      history && tenancy(history),
      h("section.panel", {}, h("div.top", {}, h("h2", {}, "Who held this address")), history ? holders(history) : waiting()),
    ],
  };
}

/** @param {api.HistoryAnswer} answer */
function tenancy(answer) {
  const [from, to, settled] = [answer.from, answer.to, answer.settled_before].map(Date.parse);
  const place = (/** @type {number} */ start, /** @type {number} */ end) => extent(start, end, from, to);
  const at = Date.parse(route.at ?? "");
  return h("section.timeline", {},
    h("div.caption", {}, h("span", {}, "Tenants"), h("span.range", {}, span(from, to))),
    h("div.tenants", {},
      answer.holders.map((holder) => h("div.tenant", {
        class: holder.reason && "vacant",
        style: place(Date.parse(holder.from ?? answer.from), Date.parse(holder.until ?? answer.to)),
        title: holder.reason ? reasons[holder.reason] : `${holder.service}, workload ${holder.workload}`,
      }, h("span", {}, holder.reason ? reasons[holder.reason] : holder.service))),
      at >= from && at <= to && h("div.instant", { style: place(at, at) })),
    h("div.stretches", {},
      settled > from && h("div.stretch.settled", { style: place(from, settled) }, h("span", {}, "settled")),
      settled < to && h("div.stretch.open", { style: place(settled, to) }, h("span", {}, "open"))));
}

/** @param {api.HistoryAnswer} answer */
function holders(answer) {
  const time = (/** @type {string | undefined} */ t) => t && h("span.code", { title: t }, clock(t, 3));
  return table({
    id: "holders", title: "Tenants and gaps", note: "newest first", rows: answer.holders.toReversed(), first: 20,
    key: (holder) => `${holder.from} ${holder.workload}`,
    columns: [
      { title: "Service", kind: "subject", cell: (t) => [serviceLink(t.service), t.role && t.role !== "service" && h("span.tag", {}, t.role)] },
      { title: "Workload", cell: (t) => (t.reason ? h("span.note", {}, reasons[t.reason]) : t.workload) },
      { title: "From, UTC", cell: (t) => time(t.from) },
      { title: "Until", cell: (t) => time(t.until) },
      { title: "For", kind: "number wide", cell: (t) => t.from && t.until && duration((Date.parse(t.until) - Date.parse(t.from)) / 1000) },
    ],
  });
}
