// Controls that narrow a list. Their state is in the elements, which a refresh leaves in place.

import { h } from "./dom.js";
import { number, words } from "./format.js";

const PERIODS_MS = { "last hour": 3600e3, "last day": 24 * 3600e3, "last week": 7 * 24 * 3600e3 };

const valueOf = (id) => document.getElementById(id)?.value ?? "";

export const searchBox = (hint) =>
  h("input", { id: "search", type: "search", placeholder: hint, "aria-label": hint });

// Whether each word in the search box is part of one of the texts.
export function found(...texts) {
  const text = texts.flat().join(" ").toLowerCase();
  const terms = valueOf("search").toLowerCase().split(" ");
  return terms.every((term) => text.includes(term));
}

const menu = (id, any, options) =>
  h(
    "select",
    { id, "aria-label": id },
    h("option", { value: "" }, any),
    options.map((value) => h("option", { value }, words(value))),
  );

// Narrows a history by search, by state and by age. `about(item)` gives {texts, state, unixMs}.
export function narrow(items, hint, states, about) {
  const [state, period] = [valueOf("state"), PERIODS_MS[valueOf("period")] ?? Infinity];
  const shown = items.filter((item) => {
    const it = about(item);
    return found(it.texts) && (!state || it.state === state) && Date.now() - it.unixMs < period;
  });
  const controls = h(
    "div.filters",
    h("span.quiet", `${number(shown.length)} of the latest ${number(items.length)}`),
    menu("state", "any outcome", states),
    menu("period", "any time", Object.keys(PERIODS_MS)),
    searchBox(hint),
  );
  return [shown, controls];
}
