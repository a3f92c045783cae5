// Whom to page: services' teams and tiers. A fleet that has none shows none of this.

import { h } from "./dom.js";
import { adjust, route } from "./route.js";
import { labelsOf } from "./store.js";

const kinds = /** @type {const} */ (["team", "tier"]);

/** @param {string} service */
const valuesOf = (service) => kinds.flatMap((kind) => (labelsOf(service)?.[kind]?.split(",") ?? []).map((value) => ({ kind, value })));

/** Names the team and tier of the service that a page is about. @param {string} service */
export const teamTags = (service) => valuesOf(service).map(({ kind, value }) => h("span.tag.team", {}, `${kind} ${value}`));

/** Names a row's team and tier. A click on either keeps only such rows. @param {string} service */
export const teamButtons = (service) => valuesOf(service).map(({ kind, value }) =>
  h("button.tag.team", { onclick: () => adjust({ [kind]: value }), title: `Show only ${kind} ${value}`, "data-kind": kind }, `${kind} ${value}`));

/** Says that the page is narrowed, and lets the reader undo that. */
export function teamFilter() {
  const chosen = kinds.filter((kind) => route[kind]);
  return chosen.length > 0 && h("p.chips", { id: "teams" }, h("span.note", {}, "Only"),
    chosen.map((kind) => h("button", { key: kind, onclick: () => adjust({ [kind]: undefined }), title: `Show every ${kind} again` }, `${kind} ${route[kind]} ×`)));
}
