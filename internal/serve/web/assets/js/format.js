// Numbers and times as people read them. Times are UTC, as on the command line,
// so that two people in different places read the same page.

export const unattributed = "(unattributed)";
export const sharedNetwork = "(shared)";

const whole = new Intl.NumberFormat("en");
const brief = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number} n */
export const count = (n) => whole.format(n);

/** Gives a count with its noun, which must take a plain "s". @param {number} n @param {string} noun */
export const several = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** Formats flows a second. A rate above zero never reads as zero. @param {number} r */
export function rate(r) {
  if (r === 0) return "0";
  if (r < 0.01) return "<0.01";
  return r < 1 ? r.toFixed(2) : brief.format(r);
}

/** @param {number} part @param {number} total */
export function percent(part, total) {
  if (part === 0 || total === 0) return "0%";
  return part * 1000 < total ? "<0.1%" : `${((100 * part) / total).toFixed(1)}%`;
}

/**
 * Counts only the time that was watched, so that neither a young cluster nor a window
 * that has only just begun dilutes a rate.
 * @param {number} flows @param {{watched_seconds: number}} stretch
 */
export const perSecond = (flows, stretch) => flows / Math.max(stretch.watched_seconds, 1);

/** @param {number} flows @param {api.Coverage} answer */
export const averageRate = (flows, answer) => rate(perSecond(flows, answer));

/** Is false if the range has time that no probe watched, in which a log may still have had lines. @param {api.Coverage} answer */
export const allWatched = (answer) => answer.watched_seconds > 0 && !answer.windows.some((w) => w.unwatched);

/** Is false for the zero time and the epoch, which stand for "never". @param {string | undefined} time */
export const isSet = (time) => Date.parse(time ?? "") > 0;

/** @param {string | number} time */
export const iso = (time) => new Date(time).toISOString().replace(".000", "");

/** Leaves the date out if it is today's. @param {string | number} time @param {number} [digits] Of the second's fraction. */
export function clock(time, digits = 0) {
  const [day, rest] = new Date(time).toISOString().split("T");
  const ofDay = rest.slice(0, digits ? 9 + digits : 8);
  return new Date().toISOString().startsWith(day) ? ofDay : `${day} ${ofDay}`;
}

/** @param {string | number} from @param {string | number} to */
export const span = (from, to) => `${clock(from)} – ${clock(to)} UTC`;

/** @type {[string, number][]} */
const units = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];

/** Gives the two largest units. @param {number} seconds */
export function duration(seconds) {
  if (seconds < 10) return `${Number(Math.max(seconds, 0).toFixed(1))} s`;
  const total = Math.round(seconds);
  const i = units.findIndex(([, size]) => total >= size);
  const [name, size] = units[i];
  const rest = i + 1 < units.length ? Math.floor((total % size) / units[i + 1][1]) : 0;
  return `${Math.floor(total / size)} ${name}${rest ? ` ${rest} ${units[i + 1][0]}` : ""}`;
}

/** @type {Record<api.Reason, string>} */
export const reasons = {
  never_leased: "never leased",
  forgotten: "older than all history",
  no_owner_in_region: "no owner in its region",
  between_tenants: "between tenants",
  two_claims: "two workloads claimed it at once",
  unsure: "a workload may have had it, but no source is sure",
  reserved: "no lease of its own, and its range is kept unnamed",
};

/** Says which workload a holder is, or why there is none. @param {api.Holder} holder */
export function workload(holder) {
  const who = holder.reason ? reasons[holder.reason] : holder.name ? `${holder.name} (${holder.workload})` : holder.workload;
  return [who, holder.node && `on ${holder.node}`, holder.range && `by the range ${holder.range}`].filter(Boolean).join(", ");
}
