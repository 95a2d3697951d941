"""Scenario files."""

import json

from .cli import ROOT

SCENARIOS = ROOT / "scenarios"
# Flags of a guest whose every step splits a page, until it has no shared ones left.
SPLITTER = ("--private-fraction", 0, "--cow-fraction", 1, "--split-limit", 1, "--reads-per-s", 0)


def write_scenario(path, templates, guests):
    """Writes a scenario for `scenario apply` from a list of dicts for each kind of table."""
    tables = [("[[template]]", keys) for keys in templates]
    tables += [("[[guests]]", keys) for keys in guests]
    path.write_text("".join("\n".join([header, *_pairs(keys), ""]) for header, keys in tables))
    return path


def _pairs(keys):
    return [f"{key} = {_value(value)}" for key, value in keys.items()]


def _value(value):
    return f"{{ {', '.join(_pairs(value))} }}" if isinstance(value, dict) else json.dumps(value)


def apply_herd(cluster, *flags, size="4MiB", **guests):
    """Puts like guests, web-0 and so on, on host `a`, and returns their names.

    `guests` are scenario keys. By default the footprint is about 16 MiB, 1.3 s at 100mbit.
    """
    path = write_scenario(
        cluster.directory / "herd.toml",
        [{"name": "web", "size": size}],
        [{"name": "web", "template": "web", "count": 8, "writes_per_s": 20} | guests],
    )
    return cluster.apply(path, *flags)
