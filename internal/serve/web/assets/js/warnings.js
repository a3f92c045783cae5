// The top of every page: whatever could make the rest of it mislead.

import { h } from "./dom.js";
import { clock, count, duration, isSet } from "./format.js";
import { complaints } from "./route.js";

/** @import {standing} from "./store.js" */

const list = new Intl.ListFormat("en");
const grave = ["stale", "partial", "ingest_refusing", "no_ready_workloads", "not_relayed"];

/**
 * A healthy fleet has these, for each service that calls nothing and in each redeploy. At the top of
 * a page they would teach people to skip the others, so they are shown at the list that they are about.
 * @param {api.Warning} warning
 */
export const isRoutine = (warning) => warning.code === "leases_pending" || warning.code === "address_churn";

/** @param {api.Warning} warning */
export const warningLine = ({ code, message }) => line(code.replaceAll("_", " "), folded(message), grave.includes(code));

/** Folds the advice that ends a message, so that the rows stay on the first screen. @param {string} message */
function folded(message) {
  const [, what = message, advice] = /^(.*) What to do: (.*)$/s.exec(message) ?? [];
  return [wholeTimes(what), advice && [" ", h("details.advice", {}, h("summary", {}, "What to do"), advice)]];
}

/** Keeps a line from breaking inside a time. @param {string} text */
const wholeTimes = (text) => text.split(/(\d{4}-\d\d-\d\dT[\d:.]+Z)/).map((part, i) => (i % 2 ? h("time", {}, part) : part));

/** The other nodes' addresses, as the last status had them. @type {string[]} */
let otherNodes = [];

/** @param {ReturnType<typeof standing>} page @param {api.Status} [status] */
export function warnings({ answers, errors, missing, age }, status) {
  if (status) otherNodes = status.nodes.filter((node) => node.up && node.name !== status.node).map((node) => node.address);
  const awaited = answers.find((answer) => answer.awaited?.length)?.awaited ?? [];
  // If only sources that are passed over are behind, the warning of parked flows says it all.
  const parked = awaited.length > 0 && awaited.every((source) => source.passed_over) && answers.some((answer) => answer.warnings?.some((w) => w.code === "flows_parked"));
  /** @type {Map<string, api.Warning>} */
  const distinct = new Map();
  for (const answer of answers) {
    // Answers a moment apart give the same warning with other figures. Keep one answer's.
    const known = new Set(distinct.keys());
    (answer.warnings ?? []).forEach((warning, i) => {
      if (isRoutine(warning) || (parked && warning.code === "lease_source_behind")) return;
      const gist = warning.code + warning.message.replace(/[\d.,]+/g, "");
      if (!known.has(gist)) distinct.set(distinct.has(gist) ? gist + i : gist, warning);
    });
  }
  const warned = (/** @type {string} */ code) => [...distinct.values()].some((warning) => warning.code === code);
  return h("div.warnings", { role: "region", "aria-label": "Warnings" },
    complaints.map((complaint) => line("This link", complaint, true)),
    errors.map((error) => line("No answer", error, true)),
    errors.length > 0 && !status && otherNodes.length > 0 && line("Other nodes", ["Try this view at ", otherNodes.map(viewAt), "."], false),
    missing.length > 0 && line("Not shown", `The page lacks the ${list.format(new Set(missing.map((m) => m.aside)))}: ${missing[0].error}`, false),
    age > 0 && line("Out of date", `What you see was fetched ${duration(age)} ago.`, true),
    [...distinct.values()].map(warningLine),
    awaitedLine(awaited.filter((source) => !warned(source.passed_over ? "flows_parked" : "lease_source_behind"))));
}

/** @param {string} address @param {number} i */
const viewAt = (address, i) => [i > 0 && ", ", h("a.code", { href: `${location.protocol}//${address}/${location.search}` }, address)];

/** @param {api.Awaited[]} awaited */
function awaitedLine(awaited) {
  const named = awaited.slice(0, 3).map(({ source, since, passed_over }) =>
    source + (isSet(since) ? ` since ${clock(since)} UTC` : "") + (passed_over ? " (only flows in its scope wait for it)" : ""));
  if (awaited.length > named.length) named.push(`${count(awaited.length - named.length)} more`);
  return awaited.length > 0 && line("awaited", folded(`Leases are missing from ${list.format(named)}. What to do: Rely only on confirmed rows meanwhile, and check any source that stays here.`), false);
}

/** @param {string} title @param {import("./dom.js").Child} message @param {boolean} isGrave */
function line(title, message, isGrave) {
  return h("p.warning", { key: title, class: isGrave && "grave", role: isGrave && "alert" }, h("strong", {}, title), h("span", {}, message));
}
