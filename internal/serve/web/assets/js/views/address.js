// Who held an address: at one instant, and over the range.

import { extent } from "../chart.js";
import { h } from "../dom.js";
import { clock, duration, iso, reasons, sharedNetwork, span, workload } from "../format.js";
import { serviceLink, waiting } from "../parts.js";
import { adjust, link, range, route } from "../route.js";
import { ask } from "../store.js";
import { table } from "../table.js";
import { atInstant, now, timeField } from "../time.js";

/** @import {View} from "../main.js" */

/** @param {string} address @returns {View} */
export function addressView(address) {
  const about = { address, network: route.network };
  // Leases are not counted in windows, so a live range of them is not widened.
  const history = ask("whois/history", { ...about, ...(route.to === null ? { since: `${route.seconds}s` } : range()) });
  const owner = ask("whois", { ...about, at: route.at ?? (route.to === null ? undefined : iso(route.to)) });
  return {
    title: address,
    ranged: true,
    body: [
      h("div.heading", {}, h("h1.code", {}, address), instantField(),
        route.network && h("a.why", { href: link({ address, at: route.at }) }, "Show every network")),
      owner?.networks.map((holder) => h("p.verdict", {}, h("span", {},
        `At ${clock(owner.at, 3)} UTC${where(holder, owner.networks)} `,
        holder.reason ? `${holder.reason === "forgotten" ? "its holder is not known" : "nobody held it"}: ${workload(holder)}.` : ["it was held by ", serviceLink(holder.service), `, workload ${workload(holder)}.`],
        owner.settled ? " No late lease can change that." : !owner.warnings.some((w) => w.code === "outside_retention") && " A late lease may still change that."))),
      history?.networks.map((network, i) => [
        tenancy(history, network),
        h("section.panel", {}, h("div.top", {}, h("h2", {}, `Who held this address${where(network, history.networks)}`)), holders(network.holders, i)),
      ]) ?? waiting(),
    ],
  };
}

function instantField() {
  const [at, end] = [Date.parse(route.at ?? ""), route.to ?? now()];
  const value = at > 0 ? clock(at, 3) : "";
  const choose = (/** @type {number | null} */ time) => adjust(time === null ? { at: undefined } : atInstant(time));
  return h("label.note", {}, "Owner at ", timeField({ id: "at", value, placeholder: route.to === null ? "now" : clock(end) }, at || end, choose), " UTC");
}

/** Names a network, unless it is the shared one and there is no other. @param {{network?: string, region?: string, holders?: api.Holder[]}} one @param {unknown[]} all */
function where(one, all) {
  const region = one.network && (one.region ?? one.holders?.[0]?.region);
  return one.network || all.length > 1 ? ` in network ${one.network ?? sharedNetwork}${region ? ` of region ${region}` : ""}` : "";
}

/** @param {api.HistoryAnswer} answer @param {api.NetworkHistory} network */
function tenancy(answer, network) {
  const [from, to, settled] = [answer.from, answer.to, answer.settled_before].map(Date.parse);
  const place = (/** @type {number} */ start, /** @type {number} */ end) => extent(start, end, from, to);
  const at = Date.parse(route.at ?? "");
  return h("section.timeline", {},
    h("div.caption", {}, h("span", {}, `Tenants${where(network, answer.networks)}`), h("span.range", {}, span(from, to))),
    h("div.tenants", {},
      network.holders.map((holder) => h("div.tenant", {
        class: holder.reason && "vacant",
        style: place(Date.parse(holder.from ?? answer.from), Date.parse(holder.until ?? answer.to)),
        title: holder.reason ? reasons[holder.reason] : `${holder.service}, workload ${workload(holder)}`,
      }, h("span", {}, holder.reason ? reasons[holder.reason] : holder.service))),
      at >= from && at <= to && h("div.instant", { style: place(at, at) })),
    h("div.stretches", {},
      settled > from && h("div.stretch.settled", { style: place(from, settled) }, h("span", {}, "settled")),
      settled < to && h("div.stretch.open", { style: place(settled, to) }, h("span", {}, "open"))));
}

/** @param {api.Holder[]} rows @param {number} place Of their network on the page. */
function holders(rows, place) {
  const time = (/** @type {string | undefined} */ t) => t && h("span.code", { title: t }, clock(t, 3));
  return table({
    id: place === 0 ? "holders" : `holders-${place}`, title: "Tenants and gaps", note: "newest first", rows: rows.toReversed(), first: 20, stacked: true,
    key: (holder) => `${holder.from} ${holder.workload}`,
    columns: [
      { title: "Service", kind: "subject", cell: (t) => [serviceLink(t.service), t.role && t.role !== "service" && h("span.tag", {}, t.role)] },
      { title: "Workload", cell: (t) => h("span", { class: t.reason && "note", title: workload(t) }, workload(t)) },
      { title: "From, UTC", cell: (t) => time(t.from) },
      { title: "Until", cell: (t) => time(t.until) },
      { title: "For", kind: "number wide minor", cell: (t) => t.from && t.until && duration((Date.parse(t.until) - Date.parse(t.from)) / 1000) },
    ],
  });
}
