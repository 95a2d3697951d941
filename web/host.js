// One host: its memory, who shares it, and its VMs.

import { h } from "./dom.js";
import { byName, bytes, count, duration, frames, labelsOf, number, sum } from "./format.js";
import { PAGE_BYTES } from "./format.js";
import { hurryNotices } from "./hurry.js";
import { card, heading, memory, migrationHref, pill, stats, table } from "./parts.js";
import { sharingPicture } from "./sharing.js";

export const load = (get, name) => get(`hosts/${name}`);

export function draw({ host, vms, census }) {
  const cordon = host.cordoned_by && `cordoned by ${host.cordoned_by}`;
  const top = heading(host.name, host.state, [host.address, ...labelsOf(host), cordon].join("  "));
  if (!host.pid) return [top, h("p.notice.bad", "Its agent does not answer.")];

  const warn = (amount, text) => amount > 0 && h("p.notice.bad", text);
  const waiting = host.vms_waiting_for_memory;
  const quarantined = host.vms_set_aside;
  return [
    top,
    hurryNotices(host),
    warn(host.closed_because.length, `It takes no VMs: ${host.closed_because}.`),
    warn(host.state === "unreachable", "Its agent answers, but does not reach etcd."),
    warn(quarantined.length, `This host has copies in quarantine: ${quarantined.join(", ")}.`),
    warn(host.vms_lost, `${count(host.vms_lost, "VM")} lost.`),
    warn(host.vms_saved, `${count(host.vms_saved, "VM")} saved, and not running.`),
    host.save_warnings.map((text) => h("p.notice.bad", "Warning: ", text)),
    warn(waiting, `The host is full: ${count(waiting, "VM")} cannot write.`),
    warn(host.vms_in_doubt, `${count(host.vms_in_doubt, "VM")} in doubt until etcd answers.`),
    warn(census.frames_leaked, `${count(census.frames_leaked, "frame")} leaked.`),
    host.certificate_warnings.map((text) => h("p.notice.due", "Warning: ", text)),
    summary(host, census),
    card("Memory", h("span.quiet", bytes(host.memory_cap_bytes)), memory({ host, census })),
    census.pools.length > 0 && card("Who shares what", null, sharingPicture(census)),
    vms.length > 0 && card("VMs", null, vmTable(vms)),
  ];
}

function summary(host, census) {
  const pages = sum(census.guests, (guest) => guest.pages);
  const saved = Math.max(0, pages - host.frames_used);
  const share = Math.round((100 * saved) / (pages || 1));
  return stats(
    ["VMs", number(host.vms), `with ${frames(pages)} of VM memory`],
    ["In use", frames(host.frames_used), `of ${bytes(host.memory_cap_bytes)}`],
    ["Saved by sharing", frames(saved), `${share}% of VM memory`],
    ["Peak", frames(host.frames_peak), "used and reserved"],
    ["A save", ...saveOutlook(host)],
  );
}

function saveOutlook({ save_fits: fits, save_bytes_per_s: rate, frames_used: used }) {
  if (!fits) return ["no room", "on its disk"];
  if (!rate) return ["fits", "a dry run would time it"];
  return [duration((used * PAGE_BYTES) / rate), "going by the last one"];
}

const vmTable = (vms) =>
  table(
    ["VM", "State", "Address", ">Memory", ">Steps", "Note"],
    vms
      .toSorted((a, b) => byName(a.name, b.name))
      .map((vm) => [
        vm.name,
        h("a", vm.migration && { href: migrationHref(vm.migration) }, pill(vm.state)),
        h("code", vm.address),
        frames(vm.pages),
        number(vm.steps),
        h("p.reason", vm.note),
      ]),
  );
