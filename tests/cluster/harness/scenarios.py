"""Scenario files."""

import json

from .cli import ROOT

SCENARIOS = ROOT / "scenarios"


def write_scenario(path, templates, guests):
    """Writes a scenario for `scenario apply` from a list of dicts for each kind of table."""
    tables = [(f"[{host}]", {"memory": "1GiB"}) for host in ("source", "destination")]
    tables += [("[[template]]", keys) for keys in templates]
    tables += [("[[guests]]", keys) for keys in guests]
    path.write_text("".join("\n".join([header, *_pairs(keys), ""]) for header, keys in tables))
    return path


def _pairs(keys):
    return [f"{key} = {_value(value)}" for key, value in keys.items()]


def _value(value):
    return f"{{ {', '.join(_pairs(value))} }}" if isinstance(value, dict) else json.dumps(value)
