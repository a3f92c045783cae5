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

/** What each kind of arrow means, if it is not a confirmed call that goes well. @type {Record<string, string>} */
const meanings = {
  failing: "failing, or hit behind a middlebox that is", real: "new, likely real", last_known: "last known", unconfirmed: "unconfirmed", quiet: "quiet", possible: "possible",
};
const headLength = 6;

/** @param {string} label @param {Layer[]} layers Callers come first. @param {Arrow[]} arrows Each goes from one layer to the next. */
export function picture(label, layers, arrows) {
  shown = arrows;
  const kinds = Object.keys(meanings).filter((kind) => arrows.some((arrow) => (arrow.kind === "hit" ? "failing" : arrow.kind) === kind));
  const sample = (/** @type {string} */ kind) => h("svg.wires", { "aria-hidden": "true" }, h("path", { class: kind, d: "M0 5H26", "stroke-width": 2 }));
  return h("div.drawing", {},
    h("div.picture", { role: "group", "aria-label": label },
      h("svg.wires", { "aria-hidden": "true", "data-drawn-later": true }),
      layers.filter((layer) => layer.boxes.length > 0).map(({ title, boxes }) =>
        h("div.layer", { key: title }, h("small", {}, title),
          h("div.boxes", {}, boxes.map(({ id, kind, content }) => h("div.box", { key: id, class: kind, "data-box": id }, content)))))),
    kinds.length > 0 && h("p.arrow-key", {}, kinds.map((kind) => h("span", { key: kind }, sample(kind), meanings[kind]))));
}

export function drawArrows() {
  const frame = document.querySelector(".picture");
  if (!frame) return;
  const boxes = new Map([...frame.querySelectorAll(".box")].map((box) => [box.getAttribute("data-box"), /** @type {HTMLElement} */ (box)]));
  // Each arrow has a place of its own on the side of a box, so a box grows with its arrows.
  for (const [id, box] of boxes) {
    box.style.setProperty("--arrows", String(Math.max(shown.filter((a) => a.from === id).length, shown.filter((a) => a.to === id).length)));
  }
  const origin = frame.getBoundingClientRect();
  const rect = (/** @type {string} */ id) => boxes.get(id)?.getBoundingClientRect() ?? origin;
  /** Places one end of an arrow, in the order of the far ends. @param {Arrow} arrow @param {"from" | "to"} near @param {"from" | "to"} far @returns {Point} */
  const port = (arrow, near, far) => {
    const { left, right, top, height } = rect(arrow[near]);
    const peers = shown.filter((other) => other[near] === arrow[near]).sort((a, b) => rect(a[far]).top - rect(b[far]).top);
    return [(near === "from" ? right : left) - origin.x + frame.scrollLeft, top - origin.y + (height * (peers.indexOf(arrow) + 0.5)) / peers.length];
  };
  const at = (/** @type {Point} */ point) => point.map((n) => n.toFixed(1)).join(" ");
  render(/** @type {Element} */ (frame.firstElementChild), shown.map((arrow) => {
    const [[x, y], [tip, end]] = [port(arrow, "from", "to"), port(arrow, "to", "from")];
    const [neck, pull] = [tip - headLength, (tip - x) / 4];
    return [
      h("path", { class: arrow.kind, "stroke-width": (1.2 + 2.4 * arrow.share).toFixed(1), d: `M${at([x, y])}C${at([x + pull, y])} ${at([neck - pull, end])} ${at([neck, end])}` }),
      h("path.head", { class: arrow.kind, d: `M${at([tip, end])}L${at([neck, end - 4])}L${at([neck, end + 4])}Z` }),
    ];
  }));
}
