#!/bin/bash
# Three hosts of one site are each some 60% full. `drain --split` can empty any of them, but a roll
# services none.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

start_etcd
n=2
for h in a b c; do
  machine $h 10.99.0.$n
  agent $h 10.99.0.$((n++)) 160MiB
  ready $h
done
"$C" template create t --host a --size 16MiB >/dev/null
for h in a b c; do for i in $(seq 12); do "$C" vm create $h"$i" --host $h --template t --writes-per-s 5 --cow-fraction 0 >/dev/null; done; done
: >serviced
said=$(timeout 120 "$C" fleet roll --yes --retries 0 --no-restart --exec "echo >>$D/serviced" 2>&1 | tail -1)
counts=$("$C" vm list -o json | field '*(sum(v["host"] == h and v["state"] == "running" for v in j) for h in "abc")')
[ "$(wc -l <serviced) $counts" = "3 12 12 12" ] &&
  stop 0 "holds: three hosts were serviced, and each has 12 VMs"
stop 1 "FAULT: $(wc -l <serviced) of 3 hosts were serviced, and they have $counts VMs: $said"
