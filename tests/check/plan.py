"""Draws a whole trial from its seed: the VMs, and a few episodes of moves, orders and faults.

A plan names hosts by their role in an episode (source, destination, third), since where the VMs are
by then depends on how the earlier episodes ended.
"""

import random

KINDS = {"plain": 10, "slow": 4, "full": 2, "tight": 2, "crowd": 1}
MODES = ("auto", "precopy", "postcopy", "relay")
SOURCE_POINTS = ("admitting", "copying", "lent", "auditing", "committing", "releasing")
DESTINATION_POINTS = ("proposing", "won", "confirming", "confirmed")
FAST = {"there": 1000, "back": 1000, "rtt_ms": 0, "loss": 0}

HOST_FAULTS = {
    "host_kill": 3,
    "power_off": 2,
    "host_freeze": 4,
    "agent_kill": 6,
    "agent_stop": 1,
    "agent_freeze": 3,
    "guest_kill": 4,
    "guest_freeze": 2,
    "no_etcd": 3,
    "no_etcd_replies": 2,
    "isolate": 3,
}
LINK_FAULTS = {
    "cut": 5,
    "cut_one_way": 4,
    "reset": 2,
    "trickle": 4,
    "cut_one_stream": 2,
    "small_packets": 1,
}
OTHER_FAULTS = {
    "member_kill": 2,
    "member_freeze": 1,
    "etcd_kill": 2,
    "etcd_freeze": 1,
    "command_kill": 1,
}

# Chance alone would seldom bring these about. Each is the points at which it may begin, and the
# (kinds, roles) of its faults. The first comes at the point, and the others with it or soon after.
COMMIT = ("committing", *DESTINATION_POINTS, "releasing")
THERE, HERE, EITHER = ("destination",), ("source",), ("source", "destination")
DEATHS = ("agent_kill", "agent_kill", "host_kill", "power_off", "guest_kill")
RECIPES = (
    (("lent",), (("guest_freeze", "guest_kill"), EITHER)),
    (("lent",), (("guest_freeze", "trickle", "trickle", "cut_one_stream"), THERE)),
    (COMMIT, (("guest_kill", "guest_freeze"), THERE)),
    (COMMIT, (("guest_kill",), THERE), (("no_etcd", "no_etcd_replies", "cut"), EITHER)),
    (COMMIT, (DEATHS, EITHER), (DEATHS, EITHER)),
    (
        COMMIT,
        (("no_etcd", "no_etcd_replies", "etcd_freeze"), EITHER),
        (("cut", "reset", "host_freeze"), EITHER),
    ),
    (COMMIT, (("isolate", "agent_freeze"), EITHER), (DEATHS, EITHER), (DEATHS, EITHER)),
)


def pick(rng, weights):
    return rng.choices(list(weights), list(weights.values()))[0]


def draw(seed):
    rng = random.Random(seed)
    kind = pick(rng, KINDS)
    pages = {"crowd": 256, "slow": rng.choice((256, 512))}.get(kind, rng.choice((512, 1024)))
    full = kind == "full" or (kind == "slow" and rng.random() < 0.3)
    plan = {
        "seed": seed,
        "kind": kind,
        "pages": pages,
        "residents": [host for host in "abc" if rng.random() < 0.5],
        "groups": [
            draw_group(rng, kind, full, 24 if kind == "crowd" else rng.randint(3, 6)),
            draw_group(rng, kind, full, 2),
        ],
        "episodes": [
            draw_episode(rng, kind, full) for _ in range({"slow": 3, "crowd": 4}.get(kind, 8))
        ],
    }
    if kind == "slow":
        plan["episodes"].append(draw_new_route(rng, full))
    return plan


def draw_new_route(rng, full):
    """An episode whose short path is replaced by a long one while it copies, and nothing
    else happens."""
    fault = draw_fault(rng, "slow", 1, []) | {"kind": "lengthen", "role": "source", "lasts": 0.5}
    return draw_episode(rng, "slow", full) | {
        "link": {"there": 10, "back": 10, "rtt_ms": 0, "loss": 0},
        "move": draw_move(rng, "slow") | {"each": False, "resume_within": None, "timeout": None},
        "spare_frames": None,
        "orders": [],
        "faults": [fault | {"point": "copying", "after": 0.3}],
    }


def draw_group(rng, kind, full, size):
    """The first VM is the parent of any clones.

    The second is by far the busiest. On full hosts, none splits a page.
    """
    group = []
    all_busy = kind == "slow" and rng.random() < 0.25
    for index in range(size):
        busy = index == 1 or all_busy
        writes = rng.choice((500, 1500, 3000)) if busy else rng.choice((20, 100, 200))
        workload = {
            "writes_per_s": 0 if full and index == 0 else writes,
            "reads_per_s": 300 if kind == "crowd" else 1000,
            "cow_fraction": 0 if full else round(3 / writes, 4),
            "private_fraction": rng.choice((0.1, 0.25, 0.4)),
            "write_bytes": rng.choice((4096, 100)),
            "zipf": rng.choice((0.99, 0.99, 0)),
            "lockstep_reads": rng.choice(("true", "false")),
        }
        clone = index > 0 and rng.random() < 0.5
        group.append({"clone": clone, "busy": index == 1, "workload": workload})
    return group


def draw_episode(rng, kind, full):
    link = draw_link(rng) if kind == "slow" else FAST
    move = draw_move(rng, kind)
    span = 8 if kind == "slow" else 50 / move["mbit"] if move["mbit"] else 0.4  # Roughly, in s.
    count = pick(rng, {0: 8, 1: 8, 2: 4} if kind == "slow" else {0: 2, 1: 9, 2: 6, 3: 3})
    faults = []
    for _ in range(count):
        faults.append(draw_fault(rng, kind, span, faults))
    if rng.random() < 0.3:
        faults = draw_recipe(rng, kind, span)
        if faults[0]["point"] == "lent" and kind != "slow":  # The loan must last.
            move |= {"mode": rng.choice(("postcopy", "relay")), "mbit": rng.choice((15, 25))}
    if faults and rng.random() < 0.15:  # Long enough for the destination to give up by itself.
        move["resume_within"] = rng.choice((0, 2))
        faults[0]["lasts"] = 17
    orders = ("cancel", "pause", "set", "pagemap")
    return {
        "link": link,
        "move": move,
        "beside": draw_move(rng, kind) if kind == "plain" and rng.random() < 0.3 else None,
        "spare_frames": rng.choice((0, 0, 8, 64)) if full else None,
        "room": rng.choice((0.5, 0.85, 1.05, 1.15, 1.4)) if kind == "tight" else None,
        "dry_run": rng.random() < 0.08,
        "paused_vm": rng.random() < 0.1,
        "switch_off": rng.random() < 0.2,
        "orders": [
            {"order": order, "after": rng.uniform(0, span), "lasts": rng.uniform(0.2, 4)}
            for order in orders
            if rng.random() < 0.12
        ],
        "faults": faults,
        "patience": 150 if kind == "slow" else 60,
    }


def draw_link(rng):
    there = rng.choice((2, 5, 10, 20, 50))
    back = rng.choice((there, there, 2, 0.5, 0.1))
    return {
        "there": there,
        "back": back,
        "rtt_ms": rng.choice((0, 0, 12, 50, 200, 400)),
        "loss": rng.choice((0, 0, 0, 0.02)),
    }


def draw_move(rng, kind):
    return {
        "mode": rng.choice(MODES),
        "each": rng.random() < 0.25,
        "drain": rng.random() < 0.6,
        "mbit": None if kind == "slow" else rng.choice((None, 15, 25, 50, 200)),
        "resume_within": rng.choice((None, None, None, 0, 4)),
        "timeout": rng.choice((1, 3, 6)) if rng.random() < 0.05 else None,
        "max_stall": rng.choice((0.3, 7)) if rng.random() < 0.1 else None,
        "compress": rng.random() < 0.7,
    }


def draw_recipe(rng, kind, span):
    points, *steps = rng.choice(RECIPES)
    faults = []
    for kinds, roles in steps:
        fault = draw_fault(rng, kind, span, [])
        fault = {key: fault[key] for key in ("folder", "kbit", "choice")}
        fault |= {
            "kind": rng.choice(kinds),
            "role": rng.choice(roles),
            "lasts": rng.choice((0.7, 2.5, 7, 8)),
        }
        if not faults:
            point = rng.choice(points)
            faults.append(
                fault | {"point": point, "after": rng.uniform(0.02, 0.2) if point == "lent" else 0}
            )
        else:
            faults.append(
                fault | {"when": rng.choice(("with", "with", "soon")), "after": rng.uniform(0, 2)}
            )
    return faults


def draw_fault(rng, kind, span, earlier):
    link_faults = LINK_FAULTS | {"lengthen": 8} if kind == "slow" else LINK_FAULTS
    fault = {
        "kind": pick(rng, HOST_FAULTS | link_faults | OTHER_FAULTS),
        "role": pick(rng, {"source": 8, "destination": 11, "third": 1}),
        "lasts": rng.choice((rng.uniform(0.2, 1), rng.uniform(1.5, 4), rng.uniform(6.5, 8))),
        "folder": pick(rng, {"kept": 3, "old": 1, "empty": 1}),
        "kbit": rng.choice((20, 100, 500)),
        "choice": rng.randrange(1000),  # Which VM, or which member.
    }
    if fault["kind"] in link_faults and fault["role"] == "third":
        fault["role"] = "destination"
    taken = {other.get("point") for other in earlier}
    points = [
        point for point in SOURCE_POINTS + DESTINATION_POINTS + ("lent",) if point not in taken
    ]
    when = pick(
        rng,
        {"point": 2, "with": 3, "soon": 3, "healing": 1} if earlier else {"point": 5, "random": 2},
    )
    if when == "point":
        point = rng.choice(points)
        return fault | {
            "point": point,
            "after": rng.choice((0, rng.uniform(0, span / 5))) if point == "lent" else 0,
        }
    delay = {
        "random": rng.uniform(0, span),
        "with": 0,
        "soon": rng.uniform(0, rng.choice((0.6, 3.5))),
        "healing": earlier and earlier[0]["lasts"] + rng.uniform(0, 1),
    }
    return fault | {"when": when, "after": delay[when]}
