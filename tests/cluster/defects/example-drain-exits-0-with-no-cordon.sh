#!/bin/bash
# Promises 21 and 55: a host that may be switched off is cordoned and empty.
# Steps: a is uncordoned while examples/drain.py drains it.
# Instead: the example exits with 0, and a is ready.
# With --control `caravan drain` takes the example's place.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a b
vms a 2 16MiB
ip netns exec a tc qdisc add dev eth0 root tbf rate 40mbit burst 64k latency 50ms || stop 2 "no tc"
if ! $trigger; then "$C" drain a --to b; else /usr/bin/python3 "$SRC/examples/drain.py" --certs "$D/certs" --address 10.99.0.2:7400 a b; fi &>drain.log &
drain=$!
retry 20 "'$C' migration list | grep -q m-"
"$C" host uncordon a &>un.log || stop 0 "holds: $(oneline un.log)"
kill -0 $drain || stop 2 "too late"
wait $drain || stop 0 "holds: $(tail -n 1 drain.log)"
state=$("$C" host show a -o json | field 'j["state"]')
[ "$state" = cordoned ] && stop 0 "holds: a is cordoned"
stop 1 "FAULT: exit 0 ($(tail -n 1 drain.log)), and a is $state"
