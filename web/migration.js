// One migration, live or ended.

import { h } from "./dom.js";
import { byName, bytes, count, duration, number, rate, time, words } from "./format.js";
import { bar, card, heading, hostLink, legend, memory, route, stats, table } from "./parts.js";
import { timelineCard } from "./timeline.js";

const PHASES = ["admitting", "copying", "lent", "auditing", "committing", "releasing"];
// A migration that goes well is never suspended, and unconfirmed only for a moment, so those are
// no steps.
const UNFINISHED = [...PHASES, "suspended", "unconfirmed", "unknown"];
const GUEST_PHASES = ["waiting", "copying", "handed_over", "verified", "kept", "settled"];

export const isRunning = (status) => UNFINISHED.includes(status.state);
export const shownState = (status) => (status.in_doubt ? "in_doubt" : status.state);

// What the state alone does not say of a migration's VMs.
export function warnings(status) {
  const { source, destination } = status;
  const unheard = (vms) => `${destination} was not heard to run ${vms}.`;
  return Object.entries({
    quarantined_vms: (vms) =>
      `${unheard(vms)} Their copies are in quarantine on ${source}, and may be the only ones.`,
    resolved_vms: (vms) => `${unheard(vms)} Their copies have since been revived or discarded.`,
    missing_vms: (vms) => `${destination} has said that it does not have ${vms}.`,
    suspect_vms: (vms) => `${vms} may be running on damaged memory.`,
  })
    .filter(([field]) => status[field]?.length > 0)
    .map(([field, tell]) => tell(status[field].join(", ")));
}

export async function load(get, id) {
  const status = await get(`migrations/${id}`);
  if (!isRunning(status)) return { status, ends: [] };
  // Either may be down, and an agent's own page knows only one of them.
  const ask = (name) => get(`hosts/${name}`).catch(() => null);
  const ends = await Promise.all([status.source, status.destination].map(ask));
  return { status, ends: ends.filter((end) => end && end.host.state !== "unreachable") };
}

export function draw({ status, ends }) {
  const origin = `started by ${status.started_by}, ${time(status.started_unix_ms)}`;
  const about = [h("code", status.id), ` · ${count(status.vms.length, "VM")} · ${origin}`];
  const hostCard = (end) => card(["Memory of ", hostLink(end.host.name)], null, memory(end));
  const top = [
    heading(route(status), shownState(status), about),
    status.reason && h(`p.notice.${shownState(status)}`, status.reason),
    warnings(status).map((text) => h("p.notice.bad", text)),
  ];
  // The destination's account, and etcd's first record, have no figures.
  if (status.unknown_figures.length > 0)
    return [top, h("p.notice", `Only the source, ${status.source}, keeps a migration's figures.`)];
  return [
    top,
    summary(status),
    isRunning(status) && card("Progress", steps(status), progress(status)),
    h(
      "div.columns",
      status.timeline && timelineCard(status.timeline),
      card("VMs", null, guests(status)),
      ends.map(hostCard),
      !isRunning(status) && account(status),
    ),
  ];
}

function summary(status) {
  const { seconds, seconds_left: left, stall_ms: stall } = status;
  const estimate = left > 0 && status.state !== "suspended" ? duration(left) : "–";
  const clock = isRunning(status)
    ? ["Time left", estimate, `after ${duration(seconds)}`]
    : ["Took", duration(seconds), `in ${status.mode} mode`];
  const stalled =
    stall?.max > 0
      ? [duration(stall.max / 1000), `${duration(stall.median / 1000)} at the median`]
      : ["–", stall ? "no VM has been handed over" : "not known"];
  return stats(
    clock,
    ["Footprint", bytes(status.footprint_bytes), `${bytes(status.unshared_bytes)} without sharing`],
    ["Sent", bytes(status.wire_bytes), `${bytes(status.reverse_wire_bytes)} came back`],
    ["Worst stall", ...stalled],
  );
}

const steps = ({ state }) =>
  h(
    "ol.steps",
    PHASES.map((phase) => h("li", { "aria-current": phase === state }, phase)),
  );

export function progressBar({ state, footprint_bytes: whole, remaining_bytes: left }) {
  return bar([["shared", state === "admitting" ? 0 : Math.max(0, whole - left)]], whole);
}

const progress = (status) => [
  progressBar(status),
  h(
    "div.caption",
    h("span", status.strategy),
    h("span", status.vms_throttled > 0 && `${count(status.vms_throttled, "VM")} slowed`),
    h("span", status.rate_bytes_per_s > 0 && rate(status.rate_bytes_per_s)),
    h("span", `${bytes(status.remaining_bytes)} to go`),
  ),
];

const account = (status) =>
  card(
    "Account",
    null,
    table(
      ["What", ">How many"],
      Object.entries({
        "Shared frames sent": status.shared_frames_sent,
        "Shared frames sent twice": status.shared_frames_resent,
        "Private pages sent": status.private_pages_sent,
        "Faults on the destination": status.faults,
        "Requests that those merged into": status.fault_requests,
        "Pages verified": status.pages_verified,
      }).map(([what, amount]) => [what, number(amount)]),
    ),
  );

// Only a live source tells each guest's phase. Afterwards, the lists of VMs tell its fate.
function guests(status) {
  const moved = new Set(status.committed_vms);
  const otherwise = (name) => {
    if (status.quarantined_vms.includes(name)) return "quarantined";
    if (status.resolved_vms.includes(name)) return "revived_or_discarded";
    if (status.missing_vms.includes(name)) return "missing";
    if (moved.has(name)) return "moved";
    if (["unconfirmed", "unknown"].includes(status.state)) return status.state;
    return isRunning(status) ? "waiting" : "stayed";
  };
  const all = status.vms.map((name, i) => ({ name, phase: otherwise(name), ...status.guests[i] }));
  all.sort((a, b) => byName(a.name, b.name));
  const style = `--name:${Math.max(...status.vms.map((name) => name.length))}ch`;
  const phases = Object.entries(Object.groupBy(all, ({ phase }) => phase));
  phases.sort(([a], [b]) => GUEST_PHASES.indexOf(a) - GUEST_PHASES.indexOf(b));
  return [
    h(all.length > 80 ? "div.guests.crowd" : "div.guests", { style }, all.map(guest)),
    legend(phases.map(([phase, some]) => [phase, [h("b", some.length), ` ${words(phase)}`]])),
  ];
}

function guest({ name, phase, private_bytes: whole = 0, remaining_bytes: left = 0 }) {
  const title = `${name}: ${words(phase)}${left > 0 ? `, ${bytes(left)} to go` : ""}`;
  const done = whole > 0 ? Math.max(0, 1 - left / whole) : 1;
  return h(`div.guest.${phase}`, { title }, h("span", name), bar([[phase, done]], 1));
}
