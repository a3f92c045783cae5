// An edge's newest raw flows, shared out by pod, node, port or address.

import { h } from "../dom.js";
import { failedShare } from "../failing.js";
import { clock, count, percent, reasons, several } from "../format.js";
import { addressLink } from "../parts.js";
import { adjust, route } from "../route.js";
import { table } from "../table.js";

/** @type {Record<string, string>} */
const titles = { workload: "Pod", node: "Node", port: "Port", address: "Address" };

export const chosenBy = () => (route.by && Object.hasOwn(titles, route.by) ? route.by : "workload");

/** @param {api.Breakdown} parts */
export function breakdown(parts) {
  const covered = parts.from && parts.to && `, from ${clock(parts.from, 3)} to ${clock(parts.to, 3)} UTC`;
  return h("section.panel", { id: "breakdown" },
    h("div.top", {},
      h("h2", {}, "Flows by"),
      h("p.chips", {}, Object.entries(titles).map(([by, title]) =>
        h("button", { onclick: () => adjust({ by }), "aria-pressed": String(by === chosenBy()), "data-by": by }, title))),
      h("small", {}, `${count(parts.flows)} of its ${several(parts.edge_flows, "flow")} in the range`, covered)),
    h("div.columns", {}, shares(parts, "callers", "From"), shares(parts, "callees", "To")));
}

/** @param {api.Breakdown} parts @param {"callers" | "callees"} end @param {string} title */
function shares(parts, end, title) {
  /** @param {api.Share} share */
  const name = (share) => {
    if (!share.key) return h("span.name.unowned", {}, parts.by === "node" ? "no node named" : "no owner");
    if (parts.by === "address") return [addressLink(share.key, share.network, share.last_seen), share.reason && h("span.via", {}, reasons[share.reason])];
    return h("span.name", { title: share.key }, share.name ?? share.key);
  };
  return table({
    id: `shares-${end}`, title, rows: parts[end], total: parts[`total_${end}`], first: 6, key: (share) => `${share.network} ${share.key}`,
    columns: [
      { title: titles[parts.by], kind: "subject", cell: (share) => [name(share), failedShare(share)] },
      { title: "Flows", kind: "number wide", cell: (share) => count(share.flows) },
      { title: "Share", kind: "number wide", cell: (share) => percent(share.flows, parts.flows) },
    ],
  });
}
