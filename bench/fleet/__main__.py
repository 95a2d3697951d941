"""Builds a large fleet on one machine or many, and measures it. bench/fleet.md has the recipe.

Every command takes the cluster from $CARAVAN_ETCD and $CARAVAN_CERTS, and prints one JSON value.
"""

import argparse
import json
from pathlib import Path

import clients
import hollow
import machine
import measure


def numbers(text):
    """START:STOP[:STEP], as a range."""
    return range(*map(int, text.split(":")))


def main():
    parser = argparse.ArgumentParser(prog="bench/fleet", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add(function, **options):
        command = commands.add_parser(
            function.__name__.replace("_", "-"), help=function.__doc__.splitlines()[0]
        )
        command.set_defaults(function=function)
        for name, default in options.items():
            flag = "--" + name.replace("_", "-")
            if callable(default):
                command.add_argument(flag, type=default, required=True)
            else:
                command.add_argument(flag, type=type(default), default=default)

    add(machine.certs, hosts=int, etcd_addresses=str)
    add(machine.etcd, member=int, directory=Path)
    add(machine.hosts, numbers=numbers, ip=str, directory=Path, guests=50, site_size=50, seed=1)
    add(machine.usage, directory=Path)
    add(machine.kill, role=str, directory=Path)
    add(machine.kill_leader, member=int, directory=Path)
    add(machine.stop, directory=Path)
    add(hollow.hollow, numbers=numbers, ip=str, directory=Path, guests=54, site_size=4, pages=2)
    add(hollow.load, directory=Path, seconds=20)
    add(hollow.freeze, directory=Path, seconds=10)
    add(hollow.given_up, directory=Path)
    add(hollow.noticed, numbers=numbers, directory=Path)
    add(hollow.restart, directory=Path)
    add(hollow.recovery, directory=Path)
    add(clients.write, numbers=numbers, until=Path)
    add(measure.idle, bandwidth="16mbit")
    add(measure.wave, numbers=numbers, bandwidth="1mbit", at_unix_s=0)
    add(measure.counts)
    add(measure.listings)
    add(measure.roll, parallel=int, bandwidth="16mbit", hook="sleep 2")
    add(measure.busy_roll, parallel=int, seconds=int, bandwidth="1mbit")
    add(measure.commits, directory=Path)
    add(measure.audit, vms=int)
    arguments = vars(parser.parse_args())
    print(json.dumps(arguments.pop("function")(**arguments)))


main()
