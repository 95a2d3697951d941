// What more than one view is made of.

import { h } from "./dom.js";
import { bytes, PAGE_BYTES, percent, words } from "./format.js";

export const pill = (state) => h(`span.pill.${state}`, words(state));
export const hostHref = (name) => `#/hosts/${name}`;
export const hostLink = (name) => h("a", { href: hostHref(name) }, name);
export const migrationHref = (id) => `#/migrations/${id}`;

// None is chosen if there is nothing to move, or no room anywhere.
export const route = ({ source, destination }) => [
  hostLink(source),
  " → ",
  destination ? hostLink(destination) : h("span.absent", "no host"),
];

export const heading = (title, state, subtitle) =>
  h("div.heading", h("h1", title), state && pill(state), h("p", subtitle));

export const card = (title, aside, ...content) =>
  h("section.card", h("div.card-top", h("h2", title), aside), content);

export const stats = (...all) =>
  h(
    "dl.stats",
    all.map(([label, value, note]) =>
      h("div", h("dt", label), h("dd", value), h("dd.note", note)),
    ),
  );

// `parts` are [class, amount].
export const bar = (parts, whole) =>
  h(
    "div.bar",
    parts.map(([kind, amount]) => h(`i.${kind}`, { style: `width:${percent(amount, whole)}` })),
  );

// `entries` are [class, text].
export const legend = (entries) =>
  h(
    "ul.legend",
    entries.map(([kind, text]) => h("li", h(`i.${kind}`), text)),
  );

// A column whose title begins with ">" is aligned to the right.
export function table(titles, rows) {
  const cell = (tag, content, i) => h(titles[i].startsWith(">") ? `${tag}.figure` : tag, content);
  const row = (tag, cells) => h("tr", ...cells.map((content, i) => cell(tag, content, i)));
  const names = titles.map((title) => title.replace(">", ""));
  const body = rows.map((cells) => row("td", cells));
  return h("div.scroll", h("table", h("thead", row("th", names)), h("tbody", body)));
}

// A host's cap as [use, bytes]. Without a census, shared and private are not told apart.
export function memoryUses(host, census) {
  const used = host.frames_used * PAGE_BYTES;
  const reserved = host.frames_reserved * PAGE_BYTES;
  const shared = Math.min(used, (census?.frames_shared ?? 0) * PAGE_BYTES);
  const inUse = census ? { shared, private: used - shared } : { used };
  return Object.entries({ ...inUse, reserved, free: host.memory_cap_bytes - used - reserved });
}

export function memory({ host, census }) {
  const uses = memoryUses(host, census);
  const entries = uses.map(([use, amount]) => [use, [h("b", bytes(amount)), ` ${use}`]]);
  return [bar(uses, host.memory_cap_bytes), legend(entries)];
}
