// Rolling maintenance: how far it has come, and the hosts that it is at or stuck on.

import { h } from "./dom.js";
import { count, number, time } from "./format.js";
import { bar, card, hostLink, legend, pill, table } from "./parts.js";

const UNDER_WAY = ["refilling", "returning", "servicing", "draining"];
const STEPS = ["done", ...UNDER_WAY, "failed", "interrupted", "skipped", "pending"];
const OVER = ["cancelled", "done"]; // Any other roll goes on, or waits for an operator.
const MOST_SHOWN = 5;
const SHOWN_AFTER_END_MS = 24 * 3600 * 1000;
const TITLES = ["Host", "Step", "To", "Reason"];

const row = (host) => [
  hostLink(host.name),
  pill(host.step),
  host.step === "draining" && host.destination && hostLink(host.destination),
  h("p.reason", host.reason),
];

const isRecent = ({ ended_unix_ms: end }) => end === 0 || Date.now() - end < SHOWN_AFTER_END_MS;

// As [step, hosts].
function countsOf({ hosts }) {
  const at = Object.groupBy(hosts, (host) => host.step);
  return STEPS.map((step) => [step, at[step]?.length ?? 0]);
}

function scopeOf({ hosts, sites }) {
  const where = sites.length > 1 ? count(sites.length, "site") : sites[0];
  return count(hosts.length, "host") + (where ? ` in ${where}` : "");
}

export const openRolls = (rolls) =>
  rolls.filter((roll) => isRecent(roll) && !OVER.includes(roll.state)).map(rollCard);

export function pastRolls(rolls) {
  const past = rolls.filter((roll) => isRecent(roll) && OVER.includes(roll.state));
  past.sort((a, b) => b.ended_unix_ms - a.ended_unix_ms);
  const rows = past.slice(0, MOST_SHOWN).map((roll) => [
    h("code", roll.id),
    pill(roll.state),
    scopeOf(roll),
    countsOf(roll)
      .filter(([, hosts]) => hosts > 0)
      .map(([step, hosts]) => `${number(hosts)} ${step}`)
      .join(", "),
    [time(roll.started_unix_ms), h("p.quiet", `by ${roll.started_by}`)],
  ]);
  const titles = ["Roll", "State", "Hosts", "How far it came", "Started"];
  return rows.length > 0 && card("Recent rolls", null, table(titles, rows));
}

function rollCard(roll) {
  const { state, reason, hosts, runner_alive, started_by, started_unix_ms } = roll;
  const counts = countsOf(roll);
  // Those in trouble come first, or a hundred drains would hide them.
  const notable = [
    ...hosts.filter((host) => host.reason),
    ...hosts.filter((host) => !host.reason && UNDER_WAY.includes(host.step)),
  ];
  const about = `${scopeOf(roll)}, since ${time(started_unix_ms)}, by ${started_by}`;
  const orphaned = state === "running" && !runner_alive;
  const resume = `caravan fleet resume ${roll.id}`;
  return card(
    [`Roll ${roll.id} `, pill(state)],
    h("span.quiet", about),
    reason && h(`p.notice.${state}`, reason),
    orphaned && h("p.notice", "Nothing is running it. See ", h("code", resume)),
    roll.opens_unix_ms > 0 && h("p.notice", `Its window opens at ${time(roll.opens_unix_ms)}.`),
    bar(counts, hosts.length),
    legend(counts.filter(([, n]) => n > 0).map(([step, n]) => [step, [h("b", n), ` ${step}`]])),
    notable.length > 0 && h("div.brief", table(TITLES, notable.map(row))),
  );
}
