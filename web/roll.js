// Rolling maintenance: how far it has come, and the hosts that it is at or stuck on.

import { h } from "./dom.js";
import { count, time } from "./format.js";
import { bar, card, hostLink, legend, pill, table } from "./parts.js";

const STEPS = ["done", "returning", "servicing", "draining", "failed", "interrupted", "pending"];
const SHOWN_AFTER_END_MS = 24 * 3600 * 1000;
const TITLES = ["Host", "Step", "To", "Reason"];

const row = (host) => [
  hostLink(host.name),
  pill(host.step),
  host.step === "draining" && host.destination && hostLink(host.destination),
  h("p.reason", host.reason),
];

export function rollCard(roll) {
  const { state, reason, hosts, runner_alive, started_by, started_unix_ms, ended_unix_ms } = roll;
  if (ended_unix_ms > 0 && Date.now() - ended_unix_ms > SHOWN_AFTER_END_MS) return null;
  const at = Object.groupBy(hosts, (host) => host.step);
  const counts = STEPS.map((step) => [step, at[step]?.length ?? 0]);
  // Those in trouble come first, or a hundred drains would hide them.
  const notable = [
    ...hosts.filter((host) => host.reason),
    ...hosts.filter((host) => !host.reason && host.step !== "done" && host.step !== "pending"),
  ];
  const about = `${count(hosts.length, "host")}, since ${time(started_unix_ms)}, by ${started_by}`;
  const orphaned = state === "running" && !runner_alive;
  return card(
    ["Roll ", pill(state)],
    h("span.quiet", about),
    reason && h(`p.notice.${state}`, reason),
    orphaned && h("p.notice", "Nothing is running it. See ", h("code", "caravan fleet resume")),
    bar(counts, hosts.length),
    legend(counts.filter(([, n]) => n > 0).map(([step, n]) => [step, [h("b", n), ` ${step}`]])),
    notable.length > 0 && h("div.brief", table(TITLES, notable.map(row))),
  );
}
