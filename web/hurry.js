// A host that is being emptied in a hurry: its deadline, and its save.

import { h } from "./dom.js";
import { count, duration } from "./format.js";

function deadline({ deadline_unix_ms: at, vms_late: late }) {
  const left = (at - Date.now()) / 1000;
  const when = left > 0 ? `Deadline in ${duration(left)}` : `Deadline ${duration(-left)} ago`;
  return late > 0 ? `${when} · ${count(late, "VM")} late` : when;
}

function save({ vms_being_saved: vms, save_seconds_left: left }) {
  const what = `Saving ${count(vms, "VM")} to its disk`;
  return left > 0 ? `${what} · ${duration(left)} left` : what;
}

export const hurries = (host) =>
  [host.deadline_unix_ms > 0 && deadline(host), host.vms_being_saved > 0 && save(host)].filter(
    Boolean,
  );

export const hurryNotices = (host) => hurries(host).map((text) => h("p.notice.due", text));
