// The top of every page: whatever could make the rest of it mislead.

import { h } from "./dom.js";
import { duration } from "./format.js";
import { complaints } from "./route.js";

/** @import {standing} from "./store.js" */

const list = new Intl.ListFormat("en");
const grave = ["stale", "partial", "ingest_refusing", "no_ready_workloads", "not_relayed"];

/**
 * A service that calls nothing always has this warning. At the top of its page it would
 * teach people to skip the others, so it is shown in place of the list that it is about.
 * @param {api.Warning} warning
 */
export const isPending = (warning) => warning.code === "leases_pending";

/** @param {api.Warning} warning */
export const warningLine = ({ code, message }) => line(code.replaceAll("_", " "), message, grave.includes(code));

/** @param {ReturnType<typeof standing>} page */
export function warnings({ answers, errors, missing, age }) {
  /** @type {Map<string, api.Warning>} */
  const distinct = new Map();
  for (const answer of answers) {
    // Answers a moment apart give the same warning with other figures. Keep one answer's.
    const known = new Set(distinct.keys());
    (answer.warnings ?? []).forEach((warning, i) => {
      if (isPending(warning)) return;
      const gist = warning.code + warning.message.replace(/[\d.,]+/g, "");
      if (!known.has(gist)) distinct.set(distinct.has(gist) ? gist + i : gist, warning);
    });
  }
  return h("div.warnings", { role: "region", "aria-label": "Warnings" },
    complaints.map((complaint) => line("This link", complaint, true)),
    errors.map((error) => line("No answer", error, true)),
    missing.length > 0 && line("Not shown", `The page lacks the ${list.format(new Set(missing.map((m) => m.aside)))}: ${missing[0].error}`, false),
    age > 0 && line("Out of date", `What you see was fetched ${duration(age)} ago.`, true),
    [...distinct.values()].map(warningLine));
}

/** @param {string} title @param {string} message @param {boolean} isGrave */
function line(title, message, isGrave) {
  return h("p.warning", { key: title, class: isGrave && "grave", role: isGrave && "alert" }, h("strong", {}, title), h("span", {}, message));
}
