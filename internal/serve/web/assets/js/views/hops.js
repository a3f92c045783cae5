// A service's flows as seen on the wire, with middleboxes as ends in their own right.

import { h } from "../dom.js";
import { failedShare } from "../failing.js";
import { averageRate } from "../format.js";
import { badge, hideButton, member, nothing, serviceLink, stateOf } from "../parts.js";
import { regionsNote } from "../regions.js";
import { ask } from "../store.js";
import { table } from "../table.js";
import { wired } from "../wires.js";
import { map, rowsOf } from "./calls.js";

/** @import {Side} from "./calls.js" */

/** @param {string} service */
export function hopsTab(service) {
  return map(service, (side, match) => ask("hops", { ...rowsOf(service, side), match }), hopGroup);
}

/** @param {Side} side @param {api.HopsAnswer} answer @param {string} [match] */
function hopGroup(side, answer, match) {
  return table({
    id: `hop-${side}s`, title: "Hops", note: "as seen on the wire; a provisional hop may be a ghost",
    rows: answer.hops, total: answer.total, first: 16,
    key: (hop) => `${hop.port} ${hop.caller}\n${hop.callee}`, service: (hop) => hop[side], weight: (hop) => hop.flows,
    props: (hop) => wired(stateOf(hop), hop.flows / answer.hops[0].flows),
    columns: [
      { title: "Service", kind: "subject", cell: (hop) => [serviceLink(hop[side]), member(side, hop, answer), regionsNote(hop), hop.port > 0 && h("span.via", {}, `port ${hop.port}`), failedShare(hop)] },
      { title: "Avg/s", kind: "number", cell: (hop) => averageRate(hop.flows, answer) },
      { title: "State", kind: "state", cell: (hop) => badge(stateOf(hop), hop.provisional ? "Late leases may still move its flows, or show it to be a ghost." : undefined) },
      { title: "", kind: "actions", cell: (hop) => hideButton(hop[side]) },
    ],
  }) ?? (!match && nothing("hops", answer));
}
