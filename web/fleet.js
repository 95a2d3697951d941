// The whole fleet: what is moving, and every host.

import { h } from "./dom.js";
import { found, searchBox } from "./filter.js";
import { byName, bytes, count, duration, frames, labelsOf } from "./format.js";
import { number, percent, sum } from "./format.js";
import { migrationTable } from "./history.js";
import { hurries, hurryNotices } from "./hurry.js";
import { isRunning, progressBar, shownState } from "./migration.js";
import { bar, card, heading, hostHref, legend, memoryUses, migrationHref } from "./parts.js";
import { hostLink, pill, stats, table } from "./parts.js";
import { rollCard } from "./roll.js";

const MOST_CARDS = 24; // More hosts than this become small tiles.
const MOST_LARGE_TILES = 300;

export const load = (get) => get("overview");

export function draw({ hosts, migrations, rolls, only_host, gaps }) {
  const running = migrations.filter(isRunning).sort((a, b) => b.in_doubt - a.in_doubt);
  const ended = migrations.filter((status) => !isRunning(status)).slice(0, 5);
  const hint = [`This is ${only_host} alone. For every host, run `, h("code", "caravan web")];
  // An empty div holds each place, so that the search box is never replaced under its user.
  return [
    heading("Fleet", null, only_host && hint),
    h("div", gaps !== "" && h("p.notice.bad", "Warning: Caravan ", gaps)),
    summary(hosts, running),
    h("div", certificateNotice(hosts)),
    h("div", hurryCard(hosts)),
    h("div", running.length > 0 && card("Under way", null, h("div.moves", running.map(move)))),
    h("div", rolls.map(rollCard)),
    hostsCard(hosts, running),
    ended.length > 0 &&
      card("Recent migrations", h("a", { href: "#/migrations" }, "All"), migrationTable(ended)),
  ];
}

// What is wrong with a host's VMs, of which its state says nothing.
const ailment = ({ vms_lost: lost, vms_saved: saved, vms_waiting_for_memory: waiting }) =>
  [
    lost > 0 && `${count(lost, "VM")} lost`,
    saved > 0 && `${count(saved, "VM")} saved`,
    waiting > 0 && `${count(waiting, "VM")} waiting for memory`,
  ]
    .filter(Boolean)
    .join(" · ");

const isSilent = (host) => host.unknown_figures.includes("vms");

// The sum of a figure. A silent host may have any amount, so it is never counted as having none.
function total(hosts, figure, format) {
  if (hosts.length > 0 && hosts.every(isSilent)) return "unknown";
  return (hosts.some(isSilent) ? "at least " : "") + format(sum(hosts, (host) => host[figure]));
}

function summary(hosts, running) {
  const unready = hosts.filter((host) => host.state !== "ready");
  const others = Object.groupBy(unready, (host) => host.state);
  const troubles = Object.entries(others).map(([state, all]) => `${number(all.length)} ${state}`);
  const ailing = hosts.filter(ailment).length;
  if (ailing > 0) troubles.push(`${ailing} with VMs in trouble`);
  const cap = sum(hosts, (host) => host.memory_cap_bytes);
  const moving = sum(running, (status) => status.vm_count);
  return stats(
    ["Hosts", number(hosts.length), troubles.join(", ") || "all ready"],
    ["VMs", total(hosts, "vms", number), `${number(moving)} on the move`],
    ["Memory in use", total(hosts, "frames_used", frames), `of ${bytes(cap)}`],
    ["Migrations", number(running.length), "under way"],
  );
}

function certificateNotice(hosts) {
  const [first, ...more] = new Set(hosts.flatMap((host) => host.certificate_warnings));
  const others = more.length > 0 && ` (and ${count(more.length, "other")})`;
  return first && h("p.notice.due", "Warning: ", first, others);
}

function hurryCard(hosts) {
  const rows = hosts
    .filter((host) => hurries(host).length > 0)
    .sort((a, b) => byName(a.name, b.name))
    .map((host) => [hostLink(host.name), host.labels.site, hurries(host).join(" · ")]);
  return rows.length > 0 && card("Deadlines and saves", null, table(["Host", "Site", "Now"], rows));
}

const move = (status) =>
  h(
    "a",
    { href: migrationHref(status.id) },
    h("b", `${status.source} → ${status.destination}`),
    h("span.quiet", count(status.vm_count, "VM")),
    progressBar(status),
    h("span.quiet", status.seconds_left > 0 && `${duration(status.seconds_left)} left`),
    pill(shownState(status)),
  );

function hostsCard(hosts, running) {
  const busy = new Set(running.flatMap((status) => [status.source, status.destination]));
  const stateOf = (host) =>
    busy.has(host.name) && host.state !== "unreachable" ? "migrating" : host.state;
  const shown = hosts
    .filter((host) => found(host.name, host.state, stateOf(host), ailment(host), labelsOf(host)))
    .sort((a, b) => byName(a.name, b.name));
  return card(
    "Hosts",
    searchBox("Name, label or state"),
    shown.length === 0 && h("p.quiet", "No host matches."),
    shown.length > MOST_CARDS ? tiles(shown, stateOf) : cards(shown, stateOf),
  );
}

// As [name, hosts]. Hosts without a site come last, and need no name if they are all that there is.
function sitesOf(hosts) {
  const sites = [...Map.groupBy(hosts, (host) => host.labels.site ?? "")];
  sites.sort(([a], [b]) => !a - !b || byName(a, b));
  return sites.map(([site, all]) => [site || (sites.length > 1 && "No site"), all]);
}

function cards(hosts, stateOf) {
  const totals = (all) =>
    [
      count(all.length, "host"),
      ...(all.every(isSilent)
        ? ["VMs and memory unknown"]
        : [
            total(all, "vms", (vms) => count(vms, "VM")),
            `${total(all, "frames_used", frames)} in use`,
          ]),
    ].join(" · ");
  return sitesOf(hosts).map(([site, all]) =>
    h(
      "div.site",
      site && h("h3", site, h("span.quiet", totals(all))),
      h("div.hosts", ...all.map((host) => hostCard(host, stateOf(host)))),
    ),
  );
}

function usage(host) {
  if (isSilent(host)) return "VMs and memory unknown";
  const vms = count(host.vms, "VM") + (host.vms_arriving ? ` + ${host.vms_arriving}` : "");
  return `${vms} · ${frames(host.frames_used)} of ${bytes(host.memory_cap_bytes)}`;
}

const hostCard = (host, state) =>
  h(
    "a.host",
    { href: hostHref(host.name) },
    h("div.card-top", h("b", host.name), pill(state)),
    bar(isSilent(host) ? [] : memoryUses(host), host.memory_cap_bytes),
    h("p.quiet", state === "unreachable" ? "Its agent is silent, or lacks etcd." : usage(host)),
    hurryNotices(host),
    ailment(host) !== "" && h("p.notice.bad", ailment(host)),
    h("p.quiet", labelsOf(host).join(" ")),
  );

// Each is filled as far as its host's memory is.
function tiles(hosts, stateOf) {
  const tile = (host) => {
    const free = isSilent(host) ? 0 : Object.fromEntries(memoryUses(host)).free;
    const title = `${host.name}: ${ailment(host) || stateOf(host)} · ${usage(host)}`;
    const style = `--free:${percent(free, host.memory_cap_bytes)}`;
    const tone = ailment(host) ? "bad" : stateOf(host);
    return h(`a.tile.${tone}`, { href: hostHref(host.name), title, style });
  };
  return [
    h(
      hosts.length > MOST_LARGE_TILES ? "div.sites.many" : "div.sites",
      sitesOf(hosts).map(([site, all]) => h("div", h("h3", site), h("div.tiles", all.map(tile)))),
    ),
    legend(["ready", "migrating", "cordoned", "closed", "unreachable"].map((state) => [state, state])),
  ];
}
