// Calls that were refused or had no answer.

import { h } from "./dom.js";
import { clock, count, percent, several } from "./format.js";
import { hideButton, member, serviceLink, whyLink, wordFor } from "./parts.js";
import { table } from "./table.js";

/** As the API's, below which failures are no cause for alarm. */
const failingPercent = 5;

/** @param {{flows: number, failed: number}} row */
const isFailing = ({ flows, failed }) => failed > 0 && 100 * failed >= failingPercent * flows;

/** Says how much of a row failed, if any did. @param {{flows: number, failed: number}} row */
export function failedShare({ flows, failed }) {
  const props = { title: `${count(failed)} of ${several(flows, "flow")}`, class: isFailing({ flows, failed }) && "failure" };
  return failed > 0 && h("span.via", props, `${percent(failed, flows)} failed`);
}

/**
 * Lists who is failing, and since when.
 * @param {"caller" | "callee"} side The end that the rows name.
 * @param {api.Coverage & {failing: api.Failing[], total_failing: number}} answer
 */
export function failingTable(side, answer) {
  const since = (/** @type {api.Failing} */ f) =>
    h("span", { title: f.last_failed && `The last failure was by ${clock(f.last_failed)} UTC.` }, f.since === answer.from && "≤ ", clock(f.since));
  // The ghosts of a failing caller fail too, and must not push the victims off the page.
  const weight = (/** @type {api.Failing} */ f) => (f.likely === "ghost" ? 0 : f.failed);
  return table({
    id: `failing-${side}s`, title: `Failing ${side === "caller" ? "callers" : "to reach"}`, note: "refused, or no answer", alarming: true, first: 4,
    rows: answer.failing.toSorted((a, b) => weight(b) - weight(a)), total: answer.total_failing, key: (f) => `${f.caller}\n${f.callee}`, service: (f) => f[side], weight,
    columns: [
      { title: "Service", kind: "subject", cell: (f) => [serviceLink(f[side]), member(side, f, answer), !f.confirmed && h("span.via.doubt", {}, wordFor(f.likely ?? "unconfirmed"))] },
      { title: "Failed", kind: "number", cell: (f) => h("span", { title: `${count(f.failed)} of ${several(f.flows, "flow")}` }, percent(f.failed, f.flows)) },
      { title: "Since", kind: "since", cell: since },
      { title: "", kind: "actions", cell: (f) => [whyLink(f.caller, f.callee), hideButton(f[side])] },
    ],
  });
}
