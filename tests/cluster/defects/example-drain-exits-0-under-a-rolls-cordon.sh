#!/bin/bash
# Promises 21 and 55: a host that may be switched off is cordoned and empty.
# Steps: examples/drain.py drains a while a roll's hook runs for it.
# Instead: it exits with 0, and the roll then lifts its cordon and moves VMs back.
# With --control `caravan drain` takes the example's place.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a b
vms a 2 8MiB
stop_agent a
boot a --label r=1
sleep 1
ready a
"$C" vm create w --host b --template t >/dev/null
timeout 40 "$C" fleet roll -y --selector r=1 --no-restart --exec "touch $D/in; until [ -e $D/go ]; do sleep .1; done" &>roll.log &
roll=$!
retry 20 "[ -e in ]" || stop 2 "no hook: $(oneline roll.log)"
if ! $trigger; then "$C" drain a --to b; else /usr/bin/python3 "$SRC/examples/drain.py" --certs "$D/certs" --address 10.99.0.2:7400 a b; fi &>drain.log ||
  stop 0 "holds: $(oneline drain.log)"
touch go
wait $roll
state=$("$C" host show a -o json | field 'j["state"]')
[ "$state" = cordoned ] && stop 0 "holds: a stays cordoned; $(places)"
stop 1 "FAULT: exit 0 ($(tail -n 1 drain.log)), and then a is $state, with $(places)"
