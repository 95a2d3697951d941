// What a migration sends, what comes back and what its guests dirty, over time.

import { h } from "./dom.js";
import { duration, rate } from "./format.js";

const [WIDTH, HEIGHT] = [500, 216];
const [LEFT, RIGHT, TOP, BOTTOM] = [72, 494, 10, 192];
const DIVISIONS = 4;

// The least round number, such as 20 or 250, that is at least `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.5, 2, 2.5, 3, 4, 5, 10].find((step) => step * power >= value);
}

export function throughputChart(samples) {
  const [first, last] = [samples[0].seconds, samples.at(-1).seconds];
  const span = Math.max(last - first, 5);
  const rates = samples.flatMap(({ sent, dirtied, back }) => [sent, dirtied, back]);
  const mostBits = 8 * Math.max(1e4, ...rates);
  const step = roundUp(mostBits / DIVISIONS) / 8;
  const x = (seconds) => LEFT + ((RIGHT - LEFT) * (seconds - first)) / span;
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / (step * DIVISIONS);

  const level = (_, i) => [
    h("line", { x1: LEFT, x2: RIGHT, y1: y(i * step), y2: y(i * step) }),
    h("text.end", { x: LEFT - 8, y: y(i * step) + 4 }, i > 0 ? rate(i * step) : "0"),
  ];
  const series = (key, colour) => {
    const line = `M${samples.map((sample) => `${x(sample.seconds)} ${y(sample[key])}`).join("L")}`;
    return h(
      `g.${colour}`,
      h("path.area", { d: `${line}V${BOTTOM}H${LEFT}Z` }),
      h("path", { d: line }),
      h("circle", { cx: x(last), cy: y(samples.at(-1)[key]), r: 3.5 }),
    );
  };
  return h(
    "svg.chart",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Sent against dirtied" },
    Array.from({ length: DIVISIONS + 1 }, level),
    h("text", { x: LEFT, y: HEIGHT - 6 }, duration(first)),
    h("text.end", { x: RIGHT, y: HEIGHT - 6 }, duration(first + span)),
    series("sent", "shared"),
    series("dirtied", "reserved"),
    series("back", "lent"),
  );
}
