// Calls that were refused or had no answer.

import { h } from "./dom.js";
import { clock, count, percent, several } from "./format.js";
import { hideButton, serviceLink, whyLink } from "./parts.js";
import { table } from "./table.js";

/** As the API's, below which failures are no cause for alarm. */
const failingPercent = 5;

/** Says how much of a row failed, if any did. @param {{flows: number, failed: number}} row */
export function failedShare({ flows, failed }) {
  const props = { title: `${count(failed)} of ${several(flows, "flow")}`, class: 100 * failed >= failingPercent * flows && "failure" };
  return failed > 0 && h("span.via", props, `${percent(failed, flows)} failed`);
}

/**
 * Lists who is failing, and since when.
 * @param {"caller" | "callee"} side The end that the rows name.
 * @param {api.Coverage & {failing: api.Failing[], total_failing: number}} answer
 * @param {string} filter
 */
export function failingTable(side, answer, filter) {
  const since = (/** @type {api.Failing} */ f) =>
    h("span", { title: f.last_failed && `The last failure was by ${clock(f.last_failed)} UTC.` }, f.since === answer.from && "≤ ", clock(f.since));
  return table({
    id: `failing-${side}s`, title: `Failing ${side === "caller" ? "callers" : "to reach"}`, note: "refused, or no answer", alarming: true, first: 4,
    rows: answer.failing, total: answer.total_failing, filter, key: (f) => `${f.caller}\n${f.callee}`, service: (f) => f[side], weight: (f) => f.failed,
    columns: [
      { title: "Service", kind: "subject", cell: (f) => [serviceLink(f[side]), !f.confirmed && h("span.via.doubt", {}, "unconfirmed")] },
      { title: "Failed", kind: "number", cell: (f) => h("span", { title: `${count(f.failed)} of ${several(f.flows, "flow")}` }, percent(f.failed, f.flows)) },
      { title: "Since, UTC", kind: "state", cell: since },
      { title: "", kind: "actions", cell: (f) => [whyLink(f.caller, f.callee), hideButton(f[side])] },
    ],
  });
}
