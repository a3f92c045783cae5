// Draws the page that the route names, whenever anything changes.

import { h, onRedraw, redraw, render } from "./dom.js";
import { applyTheme, header } from "./header.js";
import { onShortcut, shortcutHelp } from "./keys.js";
import { drawArrows } from "./picture.js";
import { go, placeName, restoreVisit, route } from "./route.js";
import { fetchAsked, isPaused, setPaused, standing, tokenWanted } from "./store.js";
import { clusterStatus } from "./time.js";
import { addressView } from "./views/address.js";
import { explainView } from "./views/explain.js";
import { homeView, tokenView } from "./views/home.js";
import { outageView } from "./views/outage.js";
import { serviceView } from "./views/service.js";
import { statusView } from "./views/status.js";
import { warnings } from "./warnings.js";
import { drawWires } from "./wires.js";

/**
 * @typedef {object} View
 * @property {string} title
 * @property {import("./dom.js").Child} body
 * @property {boolean} [ranged] It is about a range of time.
 * @property {boolean} [door] It is one field to fill in, and has no other search box.
 */

/** How often to look for answers that are due. */
const tickMillis = 500;

const app = /** @type {HTMLElement} */ (document.getElementById("app"));
let placeDrawn = "";

/** @returns {View} */
function currentView() {
  if (tokenWanted) return tokenView();
  if (route.view === "status") return statusView();
  if (route.outage) return outageView(route.outage);
  if (route.caller && route.callee) return explainView(route.caller, route.callee);
  if (route.address) return addressView(route.address);
  if (route.service) return serviceView(route.service);
  return homeView();
}

function draw() {
  const place = placeName() + tokenWanted;
  const status = clusterStatus();
  const { title, body, ranged = false, door = false } = currentView();
  // A pause holds a pinned range. Where there is none, as after the Back button, it ends.
  if (isPaused() && (route.to === null || !ranged)) setPaused(false);
  const page = standing();
  const cutOff = page.errors.length > 0 || page.age > 0 || page.hung;
  const focus = document.activeElement;
  const nearby = neighbours(focus);
  render(app, [
    header({ search: !door, ranged }, status, page.answers, cutOff),
    h("main", { tabindex: -1 },
      !tokenWanted && warnings(page, status),
      h("div.view", { key: place, class: page.age > 0 && "outdated", "aria-busy": String(page.loading) }, body)),
    shortcutHelp(),
  ]);
  document.title = title ? `${title} · leasemap` : "leasemap";
  placeFocus([focus, ...nearby], place !== placeDrawn);
  placeDrawn = place;
  restoreVisit(page.loading);
  drawLines();
  fetchAsked();
}

function drawLines() {
  drawWires();
  drawArrows();
}

/** Lists where the focus should go if its element does, nearest first. @param {Element | null} focus */
function neighbours(focus) {
  const [row, group] = [focus?.closest("tr"), focus?.closest(".group")];
  const near = [row?.nextElementSibling, row?.previousElementSibling, group?.querySelector("tbody tr:last-child"), group, group?.nextElementSibling, group?.previousElementSibling];
  return [...near.map((part) => part?.querySelector("a, button")), focus?.closest("main")];
}

/** @param {(Element | null | undefined)[]} candidates @param {boolean} arrived */
function placeFocus(candidates, arrived) {
  if (arrived) scrollTo(0, 0);
  // A row that changes places loses the focus, as does one that goes.
  const target = arrived ? (app.querySelector(".door input") ?? app.querySelector("main")) : candidates.find((element) => element?.isConnected);
  if (target instanceof HTMLElement && target !== document.activeElement) target.focus({ preventScroll: true });
}

/** Follows the map's own links without loading the page again. @param {MouseEvent} event */
function onClick(event) {
  const anchor = /** @type {Element} */ (event.target).closest("a");
  if (anchor?.origin !== location.origin || event.ctrlKey || event.metaKey || event.shiftKey || event.altKey) return;
  event.preventDefault();
  go(anchor.href);
}

applyTheme();
onRedraw(draw);
addEventListener("click", onClick);
addEventListener("keydown", onShortcut);
addEventListener("resize", drawLines);
setInterval(() => document.hidden || redraw(), tickMillis);
redraw();
