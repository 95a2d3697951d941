// What is said of a migration whose source is about to be taken away.

import { count, duration, number } from "./format.js";

export const hasDeadline = (status) => status.deadline_seconds > 0;

// For one that is under way. Only a source that answers knows the time.
export function countdown({ seconds_to_deadline: left, deadline_seconds, unknown_figures }) {
  if (unknown_figures.length > 0) return `of ${duration(deadline_seconds)}`;
  return left > 0 ? `in ${duration(left)}` : `${duration(-left)} ago`;
}

export function forecast({ vms_in_time: inTime, vms_late: late }) {
  if (inTime.length + late.length === 0) return "no forecast";
  return `${count(inTime.length, "VM")} in time, ${number(late.length)} late`;
}
