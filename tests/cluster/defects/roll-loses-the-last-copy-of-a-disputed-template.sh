#!/bin/bash
# Promises 81 and 47: a roll that loses a last copy does not end as done.
# Steps: after a restore, a's only copy of u is untagged, since b has made another u. A roll's hook
# reinstalls a.
# Instead: the roll exits with 0, and no file of those bytes is left.
# With --control b's template has another name.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a b
stop_agent a
boot a --label r=1
sleep 1
ready a
"$C" etcd snapshot snap >/dev/null || stop 2 "no snapshot"
head -c 2M /dev/urandom >img
X=$("$C" template create u --host a --from img -o json | grep -oE '[0-9a-f]{32,}' | head -1)
stop_agent a
kill "$(cat etcd.pid)"
retry 15 "! kill -0 $(cat etcd.pid)"
rm -rf etcd
"$C" etcd restore snap --name one --members one=10.99.0.1:2380 --data-dir etcd >/dev/null ||
  stop 2 "no restore"
start_etcd
retry 30 "'$C' etcd recovery --give-up a" || stop 2 "no give-up"
head -c 2M /dev/urandom >img
n=u
! $trigger && n=u2
retry 20 "'$C' template create $n --host b --from img" || stop 2 "no second template"
boot a --label r=1
sleep 2
ready a
"$C" template list
timeout 40 "$C" fleet roll -y --selector r=1 --expect-restart --exec "touch $D/in; until [ -e $D/go ]; do sleep .1; done" &>roll.log &
roll=$!
retry 20 "[ -e in ]" || stop 0 "holds: no hook: $(oneline roll.log)"
power_off a
rm -rf a
touch go
sleep 1
boot a --label r=1
wait $roll || stop 0 "holds: $(grep -m1 -i 'last copy' roll.log)"
stop 1 "FAULT: the roll exits 0, and $(find a b -name "u@$X*" | wc -l) files of ${X:0:12} are left: $(grep 'a: done' roll.log)"
