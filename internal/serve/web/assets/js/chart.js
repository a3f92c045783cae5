// Rates over time.

import { h } from "./dom.js";
import { perSecond } from "./format.js";

/**
 * Turns counts into rates at shares of the answer's range. A point that the answer
 * reaches less than half of is left out, as are those before the first that was watched:
 * they would read as a drop in traffic. Requests show that their own point was watched, as far as the answer reaches.
 * @param {api.SeriesAnswer} answer @param {number[]} flows @param {number[]} failed @param {boolean} [byRequests]
 */
export function rates(answer, flows, failed, byRequests) {
  const [from, to, asOf] = [answer.from, answer.to, answer.as_of].map(Date.parse);
  const points = answer.points.map((p, i) => (byRequests && flows[i] > 0 && p.watched_seconds === 0
    ? { ...p, watched_seconds: (Math.min(Date.parse(p.end), asOf) - Date.parse(p.start)) / 1000 }
    : p));
  const firstWatched = points.findIndex((point) => point.watched_seconds > 0);
  return points.flatMap((point, i) => {
    const middle = (Date.parse(point.start) + Date.parse(point.end)) / 2;
    if (firstWatched < 0 || i < firstWatched || (asOf > from && middle > asOf)) return [];
    return { x: (middle - from) / (to - from), rate: perSecond(flows[i], point), failed: perSecond(failed[i], point), open: point.state === "open" };
  });
}

/**
 * Draws rates against their own peak, to fill whatever box it is put in. The line is
 * dashed over open windows: a dip there may only be flows charged to a ghost. The
 * part that failed is filled in.
 * @param {{x: number, rate: number, failed: number, open: boolean}[]} points
 */
export function plot(points) {
  if (points.length === 0) return null;
  const peak = Math.max(...points.map((p) => p.rate)) || 1;
  const xs = points.map((p) => (100 * p.x).toFixed(2));
  const outline = (/** @type {"rate" | "failed"} */ of) => points.map((p, i) => `${xs[i]} ${(98 - (92 * p[of]) / peak).toFixed(1)}`);
  const corners = outline("rate");
  const firm = points.findLastIndex((p) => !p.open) + 1;
  return h("svg.plot", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" },
    h("path.area", { d: `M${xs[0]} 100L${corners.join("L")}L${xs.at(-1)} 100Z` }),
    points.some((p) => p.failed > 0) && h("path.failed", { d: `M${xs[0]} 98L${outline("failed").join("L")}L${xs.at(-1)} 98Z` }),
    firm > 0 && h("path.line", { d: `M${corners.slice(0, firm).join("L")}` }),
    h("path.line.open", { d: `M${corners.slice(Math.max(firm - 1, 0)).join("L")}` }));
}

/** Places a stretch of time within a longer one. @param {number} start @param {number} end @param {number} from @param {number} to */
export function extent(start, end, from, to) {
  const share = (/** @type {number} */ time) => 100 * Math.min(Math.max((time - from) / (to - from), 0), 1);
  return { left: `${share(start)}%`, width: `${share(end) - share(start)}%` };
}
