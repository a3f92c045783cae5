// The lines from a service to the rows on each side of it. They are drawn after
// the tables, from where the rows turned out to be.

import { h, render } from "./dom.js";

/** Beyond this many on a side, lines merge into a blur and tell nothing. */
const maxWires = 40;

/** Returns the props that give a row a wire. @param {string} state @param {number} share Of the busiest row's flows. */
export const wired = (state, share) => ({ "data-wire": state, "data-share": share.toFixed(2) });

export const wireLayer = () => h("svg.wires", { "aria-hidden": "true", "data-drawn-later": true });

export function drawWires() {
  const layer = document.querySelector(".map > .wires");
  const hub = document.querySelector(".hub")?.getBoundingClientRect();
  if (!layer || !hub) return;
  const origin = layer.getBoundingClientRect();
  const point = (/** @type {number} */ x, /** @type {number} */ y) => `${(x - origin.left).toFixed(1)} ${(y - origin.top).toFixed(1)}`;
  const hubY = hub.top + hub.height / 2;
  render(layer, [...document.querySelectorAll(".side")].map((side) => {
    const panel = side.getBoundingClientRect();
    const [rowX, hubX] = panel.left < hub.left ? [panel.right, hub.left] : [panel.left, hub.right];
    const bend = (rowX + hubX) / 2;
    return [...side.querySelectorAll("[data-wire]")].slice(0, maxWires).map((row) => {
      const box = row.getBoundingClientRect();
      const y = box.top + box.height / 2;
      return h("path", {
        class: row.getAttribute("data-wire"),
        "stroke-width": (1.2 + 4 * Number(row.getAttribute("data-share"))).toFixed(1),
        d: `M${point(rowX, y)}C${point(bend, y)} ${point(bend, hubY)} ${point(hubX, hubY)}`,
      });
    });
  }));
}
