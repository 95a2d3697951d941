// A migration over time: its rates, and under them its phases and its recalls.

import { h } from "./dom.js";
import { count, duration, PAGE_BYTES, rate, words } from "./format.js";
import { card, legend, pill, table } from "./parts.js";

const [WIDTH, HEIGHT] = [500, 216];
const [LEFT, RIGHT, TOP, BOTTOM] = [72, 494, 10, 172];
const [BAND_TOP, BAND_HEIGHT] = [BOTTOM + 10, 12];
const DIVISIONS = 4;
const SERIES = [
  { field: "wire_bytes", unit: 1, tone: "shared", name: "sent" },
  { field: "pages_dirtied", unit: PAGE_BYTES, tone: "reserved", name: "added by VMs' writes" },
  { field: "reverse_wire_bytes", unit: 1, tone: "lent", name: "coming back" },
];

const lasted = (ms) => duration(ms / 1000);

function phaseOf({ state, waits_for }) {
  if (state !== "suspended") return state;
  return waits_for === "operator" ? "paused" : `no_${waits_for}`;
}

export function timelineCard(timeline) {
  const totals = timeline.totals.map((total) => [
    phaseOf(total),
    [h("b", lasted(total.length_ms)), ` ${words(phaseOf(total))}`],
  ]);
  const notable = timeline.spans.filter((span) => span.reason || span.recalls > 0);
  const row = (span) => [
    lasted(span.start_ms),
    pill(phaseOf(span)),
    lasted(span.length_ms),
    h("p.reason", notesOn(span)),
  ];
  return card(
    "Timeline",
    legend(SERIES.map(({ tone, name }) => [tone, name])),
    timeline.cause && h("p.reason", timeline.cause),
    chart(timeline),
    legend(totals),
    notable.length > 0 && h("div.brief", table([">At", "Phase", ">For", "Note"], notable.map(row))),
  );
}

const notesOn = ({ reason, recalls, other_ms: other }) =>
  [reason, recalls > 0 && count(recalls, "recall"), other > 0 && `${lasted(other)} in other phases`]
    .filter(Boolean)
    .join("; ");

// The least round number, such as 20 or 250, that is at least `value`.
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 1.5, 2, 2.5, 3, 4, 5, 10].find((step) => step * power >= value);
}

// Each step as {from, to, amount}.
const stepsOf = ({ step_ms: step, length_ms: end }, amounts) =>
  amounts.map((amount, i) => ({
    from: i * step,
    to: i + 1 < amounts.length ? (i + 1) * step : end,
    amount,
  }));

function chart(timeline) {
  const lines = SERIES.map(({ field, unit }) =>
    stepsOf(timeline, timeline[field]).map(({ from, to, amount }) => ({
      middle: (from + to) / 2,
      perSecond: (1000 * unit * amount) / Math.max(1, to - from),
    })),
  );
  const mostBits = 8 * Math.max(1e4, ...lines.flat().map((point) => point.perSecond));
  const division = roundUp(mostBits / DIVISIONS) / 8;
  const x = (ms) => LEFT + ((RIGHT - LEFT) * ms) / Math.max(1, timeline.length_ms);
  const y = (value) => BOTTOM - ((BOTTOM - TOP) * value) / (division * DIVISIONS);

  const level = (_, i) => [
    h("line", { x1: LEFT, x2: RIGHT, y1: y(i * division), y2: y(i * division) }),
    h("text.end", { x: LEFT - 8, y: y(i * division) + 4 }, i > 0 ? rate(i * division) : "0"),
  ];
  const series = (points, i) => {
    const corners = points.map(({ middle, perSecond }) => `L${x(middle)} ${y(perSecond)}`);
    const line = `M${LEFT} ${y(points[0]?.perSecond ?? 0)}${corners.join("")}H${RIGHT}`;
    return h(
      `g.${SERIES[i].tone}`,
      h("path.area", { d: `${line}V${BOTTOM}H${LEFT}Z` }),
      h("path", { d: line }),
    );
  };
  const phase = (span) =>
    h(
      `rect.${phaseOf(span)}`,
      { x: x(span.start_ms), y: BAND_TOP, width: x(span.length_ms) - LEFT, height: BAND_HEIGHT },
      h("title", `${words(phaseOf(span))} for ${lasted(span.length_ms)} ${notesOn(span)}`),
    );
  const recalls = ({ from, to, amount }) =>
    amount > 0 &&
    h(
      "circle.bad",
      { cx: x((from + to) / 2), cy: BAND_TOP - 4, r: 3 },
      h("title", count(amount, "recall")),
    );
  return h(
    "svg.chart",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Rates and phases over time" },
    Array.from({ length: DIVISIONS + 1 }, level),
    h("text", { x: LEFT, y: HEIGHT - 6 }, "0"),
    h("text.middle", { x: (LEFT + RIGHT) / 2, y: HEIGHT - 6 }, lasted(timeline.length_ms / 2)),
    h("text.end", { x: RIGHT, y: HEIGHT - 6 }, lasted(timeline.length_ms)),
    lines.map(series),
    timeline.spans.map(phase),
    stepsOf(timeline, timeline.recalls).map(recalls),
  );
}
