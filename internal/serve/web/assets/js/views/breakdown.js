// An edge's newest raw flows or requests, shared out by pod, node, zone, version, port or address.

import { h } from "../dom.js";
import { failedShare } from "../failing.js";
import { clock, count, percent, reasons, several } from "../format.js";
import { addressLink } from "../parts.js";
import { adjust, route } from "../route.js";
import { table } from "../table.js";

/** @type {Record<string, string>} */
const titles = { workload: "Pod", node: "Node", zone: "Zone", version: "Version", port: "Port", address: "Address" };

export const chosenBy = () => (route.by && Object.hasOwn(titles, route.by) ? route.by : "workload");

/** @param {api.Breakdown} parts */
const unitOf = (parts) => (parts.requests ? "Requests" : "Flows");

/** @param {api.Breakdown} parts @param {api.Edge[]} edges */
export function breakdown(parts, edges) {
  // A raw flow ends at its first middlebox.
  const ends = new Set(edges.filter((edge) => edge.flows > 0).map((edge) => edge.via?.[0] ?? edge.callee));
  const to = edges.some((edge) => edge.flows > 0 && edge.via?.length) ? `To ${[...ends].join(" or ")}` : "To";
  const covered = parts.from && parts.to && `, from ${clock(parts.from, 3)} to ${clock(parts.to, 3)} UTC`;
  const [unit, read, all] = parts.requests ? ["request", parts.requests, parts.edge_requests ?? 0] : ["flow", parts.flows, parts.edge_flows];
  return h("section.panel", { key: unit, id: parts.requests ? "request-breakdown" : "breakdown" },
    h("div.top", {},
      h("h2", {}, `${unitOf(parts)} by`),
      h("p.chips", {}, Object.entries(titles).map(([by, title]) =>
        h("button", { onclick: () => adjust({ by }), "aria-pressed": String(by === chosenBy()), "data-by": by }, title))),
      h("small", {}, `${count(read)} of its ${several(all, unit)} in the range`, covered)),
    h("div.columns", {}, shares(parts, "callers", "From"), shares(parts, "callees", to)));
}

/** @param {api.Breakdown} parts @param {"callers" | "callees"} end @param {string} title */
function shares(parts, end, title) {
  /** @param {api.Share} share */
  const name = (share) => {
    if (!share.key) return h("span.name.unowned", {}, parts.by === "workload" ? "no owner" : `no ${parts.by} named`);
    if (parts.by === "address") return [addressLink(share.key, share.network, share.last_seen), share.reason && h("span.via", {}, reasons[share.reason])];
    return h("span.name", { title: share.key }, share.name ?? share.key);
  };
  return table({
    id: `${parts.requests ? "request-" : ""}shares-${end}`, title, rows: parts[end], total: parts[`total_${end}`], first: 6, key: (share) => `${share.network} ${share.key}`,
    columns: [
      { title: titles[parts.by], kind: "subject", cell: (share) => [name(share), failedShare(share)] },
      { title: unitOf(parts), kind: "number wide", cell: (share) => count(share.requests ?? share.flows) },
      { title: "Share", kind: "number wide", cell: (share) => percent(share.requests ?? share.flows, parts.requests ?? parts.flows) },
    ],
  });
}
