// Where calls come from and go to, in a fleet of several regions. A cluster that is no region shows none of this.

import { h } from "./dom.js";
import { count, percent } from "./format.js";
import { picker } from "./parts.js";
import { adjust, route } from "./route.js";

/** A row names so many pairs of regions, and its tooltip all. */
const named = 4;

/** @param {api.RegionFlows} r */
export const between = (r) => (r.caller === r.callee ? r.caller : `${r.caller} → ${r.callee}`);

/** Says between which regions a row's flows went. Its shares are of requests if all have some. @param {{regions?: api.RegionFlows[]}} row */
export function regionsNote({ regions = [] }) {
  const calls = (/** @type {api.RegionFlows} */ r) => (regions.every((other) => other.requests) ? r.requests ?? 0 : r.flows);
  const [all, mixed] = [regions.reduce((n, r) => n + calls(r), 0), regions.some((r) => !r.unconfirmed)];
  const hasShares = regions.length > 1 && regions.every((r) => calls(r) > 0 || !r.requests);
  const part = (/** @type {api.RegionFlows} */ r) => `${between(r)}${hasShares ? ` ${percent(calls(r), all)}` : ""}${r.unconfirmed && mixed ? " (new)" : ""}`;
  return regions.length > 0 && h("span.via.regions", { title: regions.map((r) => `${between(r)}: ${count(r.flows)} flows, ${count(r.failed ?? 0)} failed${r.requests ? `, ${count(r.requests)} requests` : ""}`).join("\n") },
    regions.slice(0, named).map(part).join(", "), regions.length > named && `, ${regions.length - named} more`);
}

/** Lets the reader keep only the calls from one region, or to one. @param {api.Status} [status] */
export function regionPickers(status) {
  /** @param {"caller_region" | "callee_region"} key @param {string} label @param {string} word */
  const one = (key, label, word) => {
    const names = new Set([...(status?.regions ?? []).map((r) => r.name), route[key] ?? ""]);
    /** @type {[string, string][]} */
    const options = [...names].toSorted().map((name) => [name, `${word} ${name || "any region"}`]);
    return picker(label, route[key] ?? "", options.some(([name]) => !name) ? options : [["", `${word} any region`], ...options], (name) => adjust({ [key]: name || undefined }));
  };
  return Boolean(status?.regions ?? route.caller_region ?? route.callee_region) &&
    h("p.chips", { id: "regions" }, one("caller_region", "The callers' region", "from"), one("callee_region", "The callees' region", "to"));
}
