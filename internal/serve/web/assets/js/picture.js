// A small graph: boxes in layers, and arrows between them. The browser lays out the
// boxes, and the arrows are drawn afterwards, from where those turned out to be.

import { h, render } from "./dom.js";

/** @import {Child} from "./dom.js" */
/** @typedef {{id: string, kind?: string, content: Child}} Box */
/** @typedef {{title: string, boxes: Box[]}} Layer */
/** @typedef {{from: string, to: string, kind: string, share: number}} Arrow Its share, up to 1, sets its width. */
/** @typedef {[number, number]} Point */

/** The arrows of the picture on show. @type {Arrow[]} */
let shown = [];

/** @param {string} label @param {Layer[]} layers Callers come first. @param {Arrow[]} arrows */
export function picture(label, layers, arrows) {
  shown = arrows;
  return h("div.picture", { role: "group", "aria-label": label },
    h("svg.wires", { "aria-hidden": "true", "data-drawn-later": true }),
    layers.filter((layer) => layer.boxes.length > 0).map(({ title, boxes }) =>
      h("div.layer", { key: title }, h("small", {}, title),
        h("div.boxes", {}, boxes.map(({ id, kind, content }) => h("div.box", { key: id, class: kind, "data-box": id }, content))))));
}

export function drawArrows() {
  const frame = document.querySelector(".picture");
  if (!frame) return;
  const origin = frame.getBoundingClientRect();
  const places = new Map([...frame.querySelectorAll("[data-box]")].map((box) => {
    const { x, y, width, height } = box.getBoundingClientRect();
    const start = x - origin.x + frame.scrollLeft;
    return [box.getAttribute("data-box"), { start, end: start + width, middle: y - origin.y + height / 2, layer: box.parentNode }];
  }));
  const at = (/** @type {Point} */ point) => point.map((n) => n.toFixed(1)).join(" ");
  render(/** @type {Element} */ (frame.firstElementChild), shown.map(({ from, to, kind, share }) => {
    const [a, b] = [places.get(from), places.get(to)];
    if (!a || !b) return null;
    // Within a layer, an arrow loops out of the far side and back in.
    const loop = a.layer === b.layer;
    const [tip, head] = loop ? [b.end, 6] : [b.start, -6];
    const bend = loop ? Math.max(a.end, b.end) + 18 + Math.abs(a.middle - b.middle) / 8 : (a.end + b.start) / 2;
    const end = b.middle + (loop ? 8 * Math.sign(a.middle - b.middle) : 0);
    return [
      h("path", {
        class: kind, "stroke-width": (1.2 + 3 * share).toFixed(1),
        d: `M${at([a.end, a.middle])}C${at([bend, a.middle])} ${at([bend, end])} ${at([tip + head, end])}`,
      }),
      h("path.head", { class: kind, d: `M${at([tip, end])}L${at([tip + head, end - 4])}L${at([tip + head, end + 4])}Z` }),
    ];
  }));
}
