// Reading times and lengths of time, from links, from what people type and from log lines.

import { iso } from "./format.js";

/** @type {Record<string, number>} */
const unitSeconds = { d: 86400, h: 3600, m: 60, s: 1, ms: 1e-3, us: 1e-6, µs: 1e-6, ns: 1e-9 };
const amounts = /(\d+\.?\d*|\.\d+)(ms|us|µs|ns|[dhms])/g;

/** Reads a length as the API does, or bare seconds. Returns NaN if it is neither. @param {string} text */
export function parseLength(text) {
  if (/^\d+$/.test(text)) return Number(text);
  if (text.replace(amounts, "") !== "") return NaN;
  return [...text.matchAll(amounts)].reduce((sum, [, n, unit]) => sum + Number(n) * unitSeconds[unit], 0);
}

const months = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
const monthName = `(?<month>${months.join("|")})`;
/** Ways to write the day before a time: RFC 3339's and its kin's, nginx's, Java's, syslog's, Kubernetes', and none. */
const dates = [
  String.raw`(?<year>\d{4})[-/](?<month>\d\d)[-/](?<day>\d\d)[T ]`,
  String.raw`(?<day>\d\d?)[/ -]${monthName}[/ -](?<year>\d{4})[: ]`,
  String.raw`${monthName} +(?<day>\d\d?),? (?<year>\d{4}),? `,
  String.raw`${monthName} +(?<day>\d\d?) `,
  String.raw`[IWEF](?<month>\d\d)(?<day>\d\d) `,
  String.raw`(?<!\b[\da-f]{1,4}:|::)`,
];
const timeOfDay = String.raw`(?<hour>\d\d?):(?<minute>\d\d)(?::(?<second>\d\d(?:[.,]\d+)?))?(?: ?(?<half>[AP])M(?![-_]))?`;
const zone = String.raw`(?<zone> ?(?:UTC|GMT)?(?<offset>[+-]\d\d:?\d\d|(?<! )[+-]\d\d)(?: [A-Z]{3,4}$)?|Z| ?UTC| ?GMT)?`;
/** The abbreviations in the time zone database, and common ones that it has dropped. */
const zoneNames = "A[CEW][DS]T|(?:[ACEHIMNP]|AK|NZ)[DS]T|[CEMP]T|[CEMW]ES?T|[CEW]AT|[BGJKS]ST|SAST|MSK|WIB|WITA?|(?:A[CFMRZ]|B[OT]|BRS?|CLS?|CO|EC|FJ|HK|IC|IR[DS]|M[MUVY]|NP|P[EGHKY]|S[BG]|TR|U[YZ]|VE)T";
/** A zone's name may stand for several offsets, and a date of numbers alone for two days. */
const zoneName = new RegExp(String.raw`^ \(?(?:${zoneNames}|(?:Africa|America|Asia|Atlantic|Australia|Etc|Europe|Indian|Pacific|US)/\w+)\b`);
const unreadSuffix = /^(?:[+-]\d| [+-][01]\d(?![\w.:]| ?(?:[mnuµ]?s|[a-z]+b)\b)| ?[ap]\.m\.)/i;
const unreadDate = new RegExp(String.raw`(?:(?<![\d.])\d{1,4}(?<mark>[-/.])\d\d?\k<mark>\d{1,4}|(?<![\w.])\d{8}|${monthName}[a-z]*[ ,\d-]*\d(?:st|nd|rd|th)?)(?:T|[\s,@|;-]+(?:at )?)$`, "i");
/** Seconds since 1970, or their thousandths, millionths or billionths. */
const unix = String.raw`(?<unix>\d{10})(?<fraction>\.\d+|(?:\d{3}){0,3})`;
/** The lookarounds keep out the parts of an address, and the middle of a longer number. */
const forms = [...dates.map((date) => date + timeOfDay + zone), unix].map((form) => new RegExp(String.raw`(?<![\w.])${form}(?!\w|\.\w|:[\da-f]{1,4}\b)`, "gi"));
const unitWords = / ?(?<![a-z])(?:(s)ec(?:ond)?|(m)in(?:ute)?|(h)(?:ou)?r|(d)ay)s?\b/gi;

/** Writes "1 hour 3 minutes" as "1h3m". @param {string} text */
const shortUnits = (text) => text.replace(unitWords, (_, ...units) => units.slice(0, 4).join("").toLowerCase()).replace(/(?<=\d[dhm]),? (?:and )?(?=\d+[hms]\b)/g, "");

/** No zone is further ahead of UTC. A time that is, and lacks its day or year, means the one before. */
const furthestAhead = 14 * 3600_000;
const dayMillis = 86400_000;

/** @param {Record<string, string | undefined>} parts @param {number} near @param {number} now */
function toMillis(parts, near, now) {
  const { year, month, day, minute, second = "00", half } = parts;
  const hour = half ? (Number(parts.hour) % 12) + (half.toUpperCase() === "P" ? 12 : 0) : parts.hour;
  const offset = parts.offset?.replace(":", "").padEnd(5, "0");
  if (parts.unix) return Number(parts.unix + (parts.fraction ?? "").replace(".", "").padEnd(3, "0").slice(0, 3));
  const two = (/** @type {unknown} */ n) => String(n).padStart(2, "0");
  /** @param {number} around */
  const read = (around) => {
    const today = around > 0 ? iso(around) : "";
    const date = month ? `${year ?? today.slice(0, 4)}-${two(months.indexOf(month.toLowerCase()) + 1 || month)}-${two(day)}` : today.slice(0, 10);
    // Date.parse lets 31 February roll over into March.
    if (Number.isNaN(Date.parse(date)) || iso(Date.parse(date)).slice(0, 10) !== date) return NaN;
    return Date.parse(`${date}T${two(hour)}:${minute}:${second.replace(",", ".")}${offset?.replace(/:?(\d\d)$/, ":$1") ?? "Z"}`);
  };
  return read(near) > now + furthestAhead ? read(near - (month ? 365 : 1) * dayMillis) : read(near);
}

/**
 * Reads a time as Unix milliseconds, or NaN. It is in UTC unless it has an offset.
 * @param {string} text
 * @param {number} [now] If it is given, the time may be a length ago, or lack its day.
 * @param {number} [near] A time of day is then the past one that is nearest to this.
 */
export function parseTime(text, now = NaN, near = now) {
  const whole = text.trim().replace(/^\[(.*)]$/, "$1");
  const ago = /^-?(.*[dhms])(?: ago)?$/.exec(shortUnits(whole));
  if (ago && parseLength(ago[1]) > 0) return Math.floor(now / 1000 - parseLength(ago[1])) * 1000;
  const match = forms.flatMap((form) => [...whole.matchAll(form)]).find(([found]) => found === whole);
  if (!match?.groups) return NaN;
  const time = toMillis(match.groups, near, now);
  if (match.groups.month || match.groups.unix) return time;
  const nearest = time + Math.round((near - time) / dayMillis) * dayMillis;
  return nearest <= now ? nearest : time;
}

/** Finds what belongs to a time, but is not part of any form. @param {Record<string, string | undefined>} parts @param {string} before @param {string} after */
function unreadAround(parts, before, after) {
  return !parts.unix && (unreadSuffix.exec(after) || (!parts.zone && zoneName.exec(after)) || (!parts.day && unreadDate.exec(before)));
}

/**
 * Finds the times of a log line in their order, and whether each names its zone. Unread is the part of one that can't be read for sure.
 * @param {string} line @param {number} now
 */
export function timesIn(line, now) {
  const found = forms.flatMap((form) => [...line.matchAll(form)]).flatMap(({ groups = {}, index, 0: text }) => {
    const time = toMillis(groups, now, now);
    const zoned = Boolean(groups.zone ?? groups.unix);
    const unread = unreadAround(groups, line.slice(0, index), line.slice(index + text.length));
    // Among other text, 12:30 or ten digits may be anything.
    const likely = groups.unix ? time <= now && time > now - 366 * dayMillis : time > 0 && (groups.second ?? groups.day ?? groups.half ?? unread);
    return likely ? { time, zoned, unread: unread ? unread[0].trim().replace("(", "") : "", index, end: index + text.length } : [];
  });
  // A later form may match a part of what an earlier one has read whole.
  const whole = found.filter((t, i) => !found.slice(0, i).some((other) => other.index < t.end && t.index < other.end)).sort((a, b) => a.index - b.index);
  const ago = /(?<![\w.:])(?:\d+(?:\.\d+)?[dhms])+ ago\b/.exec(shortUnits(line));
  if (whole.length === 0 && ago && parseLength(ago[0].slice(0, -4)) > 0) return [{ time: parseTime(ago[0], now), zoned: true, unread: "" }];
  return whole.filter((t, i) => whole.findIndex((other) => other.time === t.time) === i);
}
