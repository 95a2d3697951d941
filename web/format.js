// Figures, as the command line writes them.

export const PAGE_BYTES = 4096;

function scaled(value, step, units) {
  let unit = 0;
  for (; value >= step && unit < units.length - 1; unit++) value /= step;
  return `${value < 100 ? Number(value.toPrecision(3)) : Math.round(value)} ${units[unit]}`;
}

export const bytes = (value) => scaled(value, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
export const frames = (value) => bytes(value * PAGE_BYTES);
export const rate = (perSecond) =>
  scaled(perSecond * 8, 1000, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);

export const number = (value) => value.toLocaleString("en");
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const percent = (part, whole) => `${whole > 0 ? (100 * part) / whole : 0}%`;
export const words = (name) => name.replaceAll("_", " ");
export const labelsOf = (host) => Object.entries(host.labels).map((pair) => pair.join("="));

export function duration(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(2))} ms`;
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  const whole = Math.round(seconds);
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
}

const TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
export const time = (unixMs) => TIME.format(unixMs);
const EXACT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });
export const exactTime = (unixMs) => EXACT.format(unixMs);

export const sum = (items, valueOf) => items.reduce((total, item) => total + valueOf(item), 0);
export const byName = new Intl.Collator("en", { numeric: true }).compare;
