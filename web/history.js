// Migrations, the newest first, with why each ended as it did.

import { h } from "./dom.js";
import { bytes, duration, time } from "./format.js";
import { card, heading, hostLink, migrationHref, pill, table } from "./parts.js";

export const load = (get) => get("overview");

export const draw = ({ migrations }) => [
  heading("Migrations"),
  card(
    "Newest first",
    null,
    migrations.length > 0
      ? migrationTable(migrations)
      : h("p.quiet", "None yet. Start one with ", h("code", "caravan drain HOST")),
  ),
];

export const migrationTable = (migrations) =>
  table(
    ["Migration", "State", "Route", ">VMs", ">Sent", ">Took", "Started", "Reason"],
    migrations.map((status) => [
      h("a", { href: migrationHref(status.id) }, h("code", status.id)),
      pill(status.state),
      [hostLink(status.source), " → ", hostLink(status.destination)],
      status.vm_count,
      bytes(status.wire_bytes),
      status.seconds > 0 ? duration(status.seconds) : "–",
      [time(status.started_unix_ms), h("p.quiet", `by ${status.started_by}`)],
      h("p.reason", status.reason),
    ]),
  );
