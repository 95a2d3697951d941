// Migrations, the newest first, with why each ended as it did.

import { h } from "./dom.js";
import { narrow } from "./filter.js";
import { bytes, duration, time } from "./format.js";
import { isRunning, warnings } from "./migration.js";
import { card, heading, migrationHref, pill, route, table } from "./parts.js";

export const load = (get) => get("overview");

const STATES = ["under_way", "committed", "aborted", "refused"];

const reasonOf = (status) => [status.reason, ...warnings(status)].filter(Boolean).join(" ");

const about = (status) => ({
  texts: [status.id, status.source, status.destination, status.started_by, reasonOf(status)],
  state: isRunning(status) ? "under_way" : status.state,
  unixMs: status.started_unix_ms,
});

export function draw({ migrations }) {
  const [shown, controls] = narrow(migrations, "Host, operator, id or reason", STATES, about);
  const nothing =
    migrations.length > 0
      ? "No migration matches."
      : ["None yet. Start one with ", h("code", "caravan drain HOST")];
  return [
    heading("Migrations"),
    card("Newest first", controls, shown.length > 0 ? migrationTable(shown) : h("p.quiet", nothing)),
  ];
}

export const migrationTable = (migrations) =>
  table(
    ["Migration", "State", "Route", ">VMs", ">Sent", ">Took", "Started", "Reason"],
    migrations.map((status) => [
      h("a", { href: migrationHref(status.id) }, h("code", status.id)),
      pill(status.state),
      route(status),
      status.vm_count,
      status.wire_bytes === undefined ? "–" : bytes(status.wire_bytes),
      status.seconds > 0 ? duration(status.seconds) : "–",
      [time(status.started_unix_ms), h("p.quiet", `by ${status.started_by}`)],
      h("p.reason", reasonOf(status)),
    ]),
  );
