// A service's flows as seen on the wire, with middleboxes as ends in their own right.

import { h } from "../dom.js";
import { failedShare } from "../failing.js";
import { averageRate } from "../format.js";
import { badge, hideButton, nothing, serviceLink, stateOf } from "../parts.js";
import { range } from "../route.js";
import { ask } from "../store.js";
import { rowLimit, table } from "../table.js";
import { wired } from "../wires.js";
import { about, map } from "./calls.js";

/** @import {Side} from "./calls.js" */

/** @param {string} service */
export function hopsTab(service) {
  const hops = (/** @type {Side} */ side) => ask("hops", { ...about(service, side), ...range(), limit: rowLimit(side) });
  return map(service, { caller: hops("caller"), callee: hops("callee") }, hopGroup);
}

/** @param {Side} side @param {api.HopsAnswer} answer */
function hopGroup(side, answer) {
  return table({
    id: `hop-${side}s`, title: "Hops", note: "as seen on the wire; a provisional hop may be a ghost",
    rows: answer.hops, total: answer.total, first: 16, filter: side,
    key: (hop) => `${hop.port} ${hop[side]}`, service: (hop) => hop[side], weight: (hop) => hop.flows,
    props: (hop) => wired(stateOf(hop), hop.flows / answer.hops[0].flows),
    columns: [
      { title: "Service", kind: "subject", cell: (hop) => [serviceLink(hop[side]), hop.port > 0 && h("span.via", {}, `port ${hop.port}`), failedShare(hop)] },
      { title: "Flows/s", kind: "number", cell: (hop) => averageRate(hop.flows, answer) },
      { title: "State", kind: "state", cell: (hop) => badge(stateOf(hop)) },
      { title: "", kind: "actions", cell: (hop) => hideButton(hop[side]) },
    ],
  }) ?? nothing("hops", answer);
}
