// Lists of outages, for the first page and for a service's.

import { h } from "./dom.js";
import { clock, count, duration, percent } from "./format.js";
import { breakable, hideButton, nothing, serviceLink } from "./parts.js";
import { link, range, route } from "./route.js";
import { ask, isOutdated, slow } from "./store.js";
import { rowLimit, table } from "./table.js";

const namesShown = 3;
/** A live page looks at least so far back for outages that have ended. */
const recentSeconds = 86400;

/** @param {api.Outage} o */
export const outageHref = (o) => link({ outage: o.id, service: o.service });

/** @param {api.Outage} o */
export const isRed = (o) => !o.until && o.severity === "critical";

/** Reports whether an outage went on as the range ends. @param {api.Outage} o */
const goesOn = (o) => !o.until || (route.to !== null && Date.parse(o.until) >= route.to);

/** @param {api.Outage} o */
export const lasted = (o) => duration((Date.parse(o.until ?? o.since) - Date.parse(o.since)) / 1000);

/** @param {api.Outage} o */
export const isExpected = (o) =>
  o.victims.length >= o.total_victims && o.victims.some((v) => v.expected) && o.victims.every((v) => v.expected || v.failed === undefined);

/** @param {api.Outage} o */
export const failedShare = (o) => (o.kind === "unrelayed" ? "not relayed" : percent(o.failed, o.calls));

/** A live page has the share that fails now. @param {api.Outage} o */
const presentShare = (o) => (route.to === null && o.recent_calls && o.kind !== "unrelayed" ? percent(o.recent_failed ?? 0, o.recent_calls) : failedShare(o));

/** @param {api.Place} place */
export const placeName = ({ node, zone, region }) => [node && `node ${node}`, zone && `zone ${zone}`, region && `region ${region}`].filter(Boolean).join(" in ");

/** @param {string} label @param {string[]} [names] @param {number} [total] */
function some(label, names = [], total = names.length) {
  const shown = names.slice(0, namesShown);
  return total > 0 && h("span.via", {}, label, " ", shown.map((name, i) => [i > 0 && ", ", serviceLink(name)]), total > shown.length && ` and ${count(total - shown.length)} more`);
}

/** @param {api.Outage} o */
function subject(o) {
  const callers = [...new Set(o.victims.map((v) => v.caller))];
  const words = [o.regions.length > 0 && `in ${o.regions.join(", ")}`, isExpected(o) && "expected", o.closed_port && "at a port that has never answered",
    o.shared && `in ${placeName(o.shared)}`,
    o.released && "at addresses that it last held", o.not_seen_to_recover && "not seen to recover"];
  return [
    h("a.name", { href: outageHref(o) }, breakable(o.service)), words.map((word) => word && h("span.via", {}, word)),
    o.unwatched_since && h("span.via.doubt", {}, `not watched since ${clock(o.unwatched_since)}`),
    some(o.may_be_root ? "the root, or explained by" : "explained by", o.caused_by), some("called by", callers, callers.length + o.total_victims - o.victims.length),
  ];
}

/** @param {Pick<import("./table.js").Table<api.Outage>, "id" | "title" | "note" | "rows" | "total" | "first" | "alarming">} spec */
export function outageTable(spec) {
  /** @type {import("./table.js").Column<api.Outage>[]} */
  const ended = spec.rows.some((o) => o.until) ? [{ title: "Lasted", kind: "number wide", cell: (o) => (o.until ? lasted(o) : "goes on") }] : [];
  return table({
    ...spec, key: (o) => o.id, service: (o) => o.service,
    columns: [
      { title: "Service", kind: "subject", cell: subject },
      { title: "Failed", kind: "number", cell: presentShare },
      { title: "Since", kind: "since", cell: (o) => clock(o.since) },
      ...ended,
      { title: "", kind: "actions", cell: (o) => hideButton(o.service) },
    ],
  });
}

/** Asks for the range's outages, and on a live page for those of the last day too. @param {import("./store.js").Params} params */
const askRecent = (params) =>
  ask("outages", { ...params, ...range(route.to === null ? { seconds: Math.max(route.seconds, recentSeconds), to: null } : route) }, { every: slow, aside: "earlier outages" });

export const askOutages = () => ask("outages", { ...range(), limit: rowLimit() });

/** @param {api.OutagesAnswer} answer */
export function fleetOutages(answer) {
  const ongoing = answer.outages.filter(goesOn);
  const recent = askRecent({ limit: rowLimit() });
  // The range's answer is the fresher of the two.
  const earlier = recent?.outages.filter((o) => o.until && !answer.outages.some(({ id }) => id === o.id)) ?? [];
  const ended = [...answer.outages.filter((o) => !goesOn(o)), ...earlier];
  const unlisted = Math.max(answer.total - answer.outages.length, recent ? recent.total - recent.outages.length : 0);
  const cutOff = isOutdated(answer) || answer.warnings.some((w) => w.code === "stale");
  const when = route.to === null ? "now" : `at ${clock(route.to)}`;
  const [red, lesser] = [ongoing.filter((o) => o.severity === "critical"), ongoing.filter((o) => o.severity !== "critical")];
  return h("section.panel.roots", {},
    answer.total === 0 && nothing("outages", answer, true),
    outageTable({ id: "failing-roots", title: cutOff ? "Failing when last seen" : `Failing ${when}`, note: "look here first", alarming: true, rows: red.filter((o) => o.root) }),
    outageTable({ id: "failing-others", title: "Also failing", note: "another outage explains these", first: 6, rows: red.filter((o) => !o.root) }),
    outageTable({ id: "failing-lesser", title: "Some calls fail", note: "these page nobody", first: 4, rows: lesser }),
    outageTable({ id: "outages-ended", title: "Ended", note: route.to === null && `in the last ${duration(Math.max(route.seconds, recentSeconds))}`, first: 6, rows: ended }),
    unlisted > 0 && h("p.more", {}, h("span", {}, `${count(unlisted)} more are not listed. Show more rows, or choose a team.`)),
    h("p.more", {}, h("span", {}, answer.connections_only ? "Only connections are seen, not errors or slowness." : "Errors are seen only in the calls that an access log shows.")));
}

/** Links to a service's latest outages. @param {string} service */
export function outageChips(service) {
  const { outages = [], total = 0 } = askRecent({ service, limit: namesShown }) ?? {};
  const words = (/** @type {api.Outage} */ o) => `${o.service === service ? "" : `${o.service} `}${o.until ? `${clock(o.since)} for ${lasted(o)}` : `since ${clock(o.since)}`}`;
  return total > 0 && h("p.chips", { id: "outages" }, h("span.note", {}, total === 1 ? "Outage" : `${count(total)} outages`),
    outages.map((o) => h("a", { key: o.id, href: outageHref(o), class: isRed(o) && "caveat" }, words(o))));
}
