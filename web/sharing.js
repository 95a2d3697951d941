// A census as a picture: pools of shared frames on the left, tied to the guests that map them.

import { h } from "./dom.js";
import { byName, count, frames, sum } from "./format.js";
import { legend } from "./parts.js";

const WIDTH = 1040;
const LETTER_WIDTH = 8; // Enough for the average.
const POOL_X = 230;
const BAR_X = 480;
const BAR_WIDTH = 440;
const POOL_HEIGHT = 46;
const COLOURS = 6; // .pool-0 and so on.
const MOST_NAMED = 120; // More guests than this get thin rows with no names.

const colourOf = (pool) => `pool-${pool % COLOURS}`;
const titleOf = ({ name, is_template }) => (is_template ? `template ${name}` : `family of ${name}`);

export function sharingPicture({ pools, guests }) {
  const rowHeight = guests.length > MOST_NAMED ? 3 : 16;
  const kin = (guest) => guest.shares.map((share) => share.pool).join();
  const rows = guests
    .toSorted((a, b) => byName(kin(a), kin(b)) || byName(a.name, b.name))
    .map((guest, i) => ({ ...guest, y: (i + 0.5) * rowHeight }));
  const placed = place(pools, rows);
  const height = Math.max(rows.length * rowHeight, placed.at(-1).y + POOL_HEIGHT / 2);
  const perPage = BAR_WIDTH / Math.max(1, ...guests.map((guest) => guest.pages));
  // Long names widen the picture.
  const room = (names) => LETTER_WIDTH * Math.max(0, ...names.map((name) => name.length));
  const left = Math.min(0, POOL_X - 18 - 1.2 * room(pools.map(titleOf)));
  const named = guests.length > MOST_NAMED ? [] : guests.map((guest) => guest.name);
  const right = Math.max(WIDTH, BAR_X + BAR_WIDTH + 10 + room(named));
  const label = "Which VMs map which shared frames";
  return [
    h(
      "svg.sharing",
      { viewBox: `${left} 0 ${right - left} ${height}`, role: "img", "aria-label": label },
      placed.map((pool) => drawPool(pool, rowHeight)),
      rows.map((row) => drawGuest(row, pools, rowHeight, perPage)),
    ),
    legend([
      ["pool-0", "shared, in its pool's colour"],
      ["private", "private"],
      ["free", "zeros"],
    ]),
  ];
}

// Each pool goes level with the middle of its users, or below the pool before it.
function place(pools, rows) {
  const placed = pools.map((pool, index) => {
    const users = rows.flatMap((row) =>
      row.shares.filter((share) => share.pool === index).map((share) => ({ ...share, row })),
    );
    const y = users.length > 0 ? sum(users, (user) => user.row.y) / users.length : 0;
    return { ...pool, index, users, y };
  });
  placed.sort((a, b) => a.y - b.y);
  let top = POOL_HEIGHT / 2;
  for (const pool of placed) top = (pool.y = Math.max(pool.y, top)) + POOL_HEIGHT;
  return placed;
}

function drawPool(pool, rowHeight) {
  const { index, frames: held, users, y } = pool;
  const bend = (POOL_X + BAR_X) / 2;
  const tie = ({ row, pages }, i) => {
    const from = y + 26 * ((i + 0.5) / users.length - 0.5);
    return h("path", {
      d: `M${POOL_X} ${from}C${bend} ${from} ${bend} ${row.y} ${BAR_X - 4} ${row.y}`,
      "stroke-width": Math.max(1, (0.5 * rowHeight * pages) / row.pages),
    });
  };
  const x = POOL_X - 18;
  return h(
    `g.pool.${colourOf(index)}`,
    users.map(tie),
    h("rect", { x: POOL_X - 8, y: y - 17, width: 8, height: 34, rx: 3 }),
    h("text.name", { x, y: y - 3 }, titleOf(pool)),
    h("text", { x, y: y + 13 }, `${frames(held)} once, for ${count(users.length, "VM")}`),
  );
}

function drawGuest({ name, pages, private_pages, shares, y }, pools, rowHeight, perPage) {
  const parts = shares.map(({ pool, pages }) => [colourOf(pool), pages, `of ${pools[pool].name}`]);
  parts.push(["private", private_pages, "private"]);
  parts.push(["free", Math.max(0, pages - sum(parts, (part) => part[1])), "of zeros"]);
  const height = 0.7 * rowHeight;
  let end = BAR_X;
  const segment = ([kind, amount]) => {
    const [x, width] = [end, amount * perPage];
    end += width;
    return h(`rect.${kind}`, { x, y: y - height / 2, width, height });
  };
  const told = parts.map(([, amount, what]) => `${frames(amount)} ${what}`);
  return h(
    "g.guest-row",
    h("title", `${name}: ${told.join(", ")}`),
    parts.map(segment),
    rowHeight > 10 && h("text", { x: BAR_X + BAR_WIDTH + 10, y: y + 4 }, name),
  );
}
