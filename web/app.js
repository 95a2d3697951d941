// Shows the view that the address names, and keeps it up to date.
//
// A view has `load(get, name)`, which fetches its data, and `draw(data)`, which makes its elements.

import { h, patch } from "./dom.js";
import * as events from "./events.js";
import * as fleet from "./fleet.js";
import * as history from "./history.js";
import * as host from "./host.js";
import * as migration from "./migration.js";

const LEAST_REST_MS = 500;
const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
let visits = 0;
let redraw = () => {};

async function get(path) {
  const reply = await fetch(`api/${path}`, { signal: AbortSignal.timeout(30_000) }).catch(() => {
    throw new Error("The server does not answer.");
  });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

function report(error) {
  trouble.hidden = !error;
  trouble.textContent = error?.message ?? "";
  document.body.classList.toggle("stale", Boolean(error));
  document.querySelector("#liveness").textContent = error ? "retrying" : "live";
}

function route() {
  const [, section, name] = location.hash.split("/");
  if (section === "migrations") return [name ? migration : history, name, "#/migrations"];
  if (section === "events") return [events, name, "#/events"];
  return [section === "hosts" && name ? host : fleet, name, "#/"];
}

async function visit() {
  const mine = ++visits;
  const [view, name, tab] = route();
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === tab;
  document.title = name ? `${name} · Caravan` : "Caravan";
  main.replaceChildren();
  while (mine === visits) {
    const start = performance.now();
    try {
      const data = await view.load(get, encodeURIComponent(name));
      if (mine !== visits) return;
      (redraw = () => patch(main, h("main", view.draw(data))))();
      report(null);
    } catch (error) {
      if (mine === visits) report(error);
    }
    // A large fleet is refreshed less often, and a page that nobody sees is not.
    const rest = Math.max(LEAST_REST_MS, 4 * Math.min(performance.now() - start, 1000));
    await new Promise((wake) => setTimeout(() => requestAnimationFrame(wake), rest));
  }
}

for (const kind of ["input", "change"]) main.addEventListener(kind, () => redraw());
addEventListener("hashchange", visit);
visit();
