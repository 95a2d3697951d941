// Rolling maintenance: how far it has come, and the hosts that it is at or stuck on.

import { h } from "./dom.js";
import { count, time } from "./format.js";
import { bar, card, hostLink, legend, pill, table } from "./parts.js";

const UNDER_WAY = ["refilling", "returning", "servicing", "draining"];
const STEPS = ["done", ...UNDER_WAY, "failed", "interrupted", "skipped", "pending"];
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
    ...hosts.filter((host) => !host.reason && UNDER_WAY.includes(host.step)),
  ];
  const sites = roll.sites.length > 1 ? count(roll.sites.length, "site") : roll.sites[0];
  const scope = count(hosts.length, "host") + (sites ? ` in ${sites}` : "");
  const about = `${scope}, since ${time(started_unix_ms)}, by ${started_by}`;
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
