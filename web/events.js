// Who did what, the newest first.

import { h } from "./dom.js";
import { narrow } from "./filter.js";
import { count, exactTime } from "./format.js";
import { card, heading, hostLink, migrationHref, table } from "./parts.js";

const MOST_HOSTS_NAMED = 3;

export const load = (get) => get("events");

const about = (event) => ({
  texts: [event.who, event.action, event.hosts, event.what, event.error, event.migration].flat(),
  state: event.error ? "failed" : "succeeded",
  unixMs: event.time_unix_ms,
});

export function draw(events) {
  const hint = "Operator, action, host or VM";
  const [shown, controls] = narrow(events.toReversed(), hint, ["succeeded", "failed"], about);
  return [
    heading("Events", null, ["For older ones, run ", h("code", "caravan events")]),
    card(
      "Newest first",
      controls,
      shown.length > 0 ? eventTable(shown) : h("p.quiet", "No event matches."),
    ),
  ];
}

const hostsOf = ({ hosts }) =>
  hosts.length > MOST_HOSTS_NAMED
    ? count(hosts.length, "host")
    : hosts.map((name, i) => [i > 0 && ", ", hostLink(name)]);

const eventTable = (events) =>
  table(
    ["Time", "Who", "Action", "Hosts", "What", "Migration"],
    events.map((event) => [
      exactTime(event.time_unix_ms),
      h("b", event.who),
      h(event.error ? "span.pill.failed" : "span.pill.deed", event.action),
      hostsOf(event),
      [h("p.reason", event.what), h("p.reason.quiet", event.error)],
      event.migration &&
        h("a", { href: migrationHref(event.migration) }, h("code", event.migration)),
    ]),
  );
