// The first page, which has a search box and the outages, and never the whole
// graph. Also the page that asks for a token or a sign-in.

import { h } from "../dom.js";
import { several } from "../format.js";
import { askOutages, fleetOutages, isRed } from "../outages.js";
import { legend, serviceLink } from "../parts.js";
import { searchBox } from "../search.js";
import { problem, signInAt, signOutFailed, user } from "../session.js";
import { ask, leave, slow, tokenWanted, useSignIn, useToken } from "../store.js";
import { teamFilter } from "../teams.js";

/** @import {View} from "../main.js" */

const recentKey = "leasemap.recent";
const maxRecent = 6;

/** A name has no control characters, so lines keep them apart. */
const recent = () => localStorage.getItem(recentKey)?.split("\n") ?? [];

/** Puts a service first among those offered on the first page. @param {string} service */
export function noteVisit(service) {
  const names = recent();
  if (names[0] !== service) localStorage.setItem(recentKey, [...new Set([service, ...names])].slice(0, maxRecent).join("\n"));
}

/** @returns {View} */
export function homeView() {
  const least = ask("status", {})?.regions ? "At least " : ""; // Regions have services in common. The page also needs its warnings.
  const known = ask("services", { limit: 1 }, { every: slow, aside: "count of services" });
  const [names, answer] = [recent(), askOutages()];
  const worst = answer?.outages.find(isRed);
  return {
    title: worst ? `${worst.service} is failing` : "",
    door: true,
    ranged: true,
    body: h("div.door", { class: answer?.total ? "outage" : undefined },
      h("h1", {}, "Who calls…"),
      searchBox(),
      h("p.hint", {}, known && (known.total > 0 ? `${least}${several(known.total, "service")} on the map` : "No lease has named a service yet.")),
      names.length > 0 && h("p.chips", {}, h("span.note", {}, "Recent"), names.map(serviceLink)),
      teamFilter(),
      answer && fleetOutages(answer),
      legend(),
      user && h("p.note", { id: "user" }, signOutFailed ? "Signing out failed. You are still" : "You are", ` signed in as ${user}. `,
        h("button.plain", { onclick: leave }, "Sign out"))),
  };
}

/** @returns {View} */
export function tokenView() {
  const onsubmit = (/** @type {SubmitEvent} */ event) => {
    event.preventDefault();
    useToken(String(new FormData(/** @type {HTMLFormElement} */ (event.target)).get("token")).trim().replace(/^Bearer +/, ""));
  };
  return {
    title: "Token",
    door: true,
    body: h("form.door", { onsubmit },
      h("h1", {}, tokenWanted),
      signInAt && [
        problem && h("p.warning.grave", { role: "alert" }, problem),
        h("button", { key: "sign in", id: "sign-in", type: "button", onclick: useSignIn }, "Sign in"),
        h("p.note", {}, "or use a token"),
      ],
      h("div.search", {}, h("input", {
        name: "token", type: "password", required: true, autocomplete: "off", placeholder: "Read token", "aria-label": "Read token",
        // A node takes 16 KiB of headers.
        pattern: " *(Bearer +)?[!-~]{1,15000} *", title: "A token is one word, of at most 15,000 characters.",
      })),
      h("p.hint", {}, "It is kept in this tab only, and is never put in a link."),
      h("button", { type: "submit" }, "Open the map")),
  };
}
