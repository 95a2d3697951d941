#!/bin/bash
# Promises 21, 50 and 54: a drain's and a roll's reasons are true.
# Steps: a and b hold u. a is reinstalled, and u is pruned by force.
# Instead: a drain and a roll of a fail for its last copy of u, and no new u can be made.
# With --control a is only rebooted.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a b
head -c 2M /dev/urandom >img
"$C" template create u --host b --from img >/dev/null
"$C" template copy u --to a >/dev/null || stop 2 "no copy"
"$C" drain a >/dev/null
power_off a
$trigger && rm -rf a
boot a
sleep 1
ready a
"$C" host uncordon a >/dev/null
"$C" template create t --host a --size 4MiB >/dev/null
"$C" vm create v --host a --template t >/dev/null # Its new disk is in use.
"$C" template prune --force &>prune.log
pruned=$?
timeout 60 "$C" drain a &>drain.log
drained=$?
"$C" host uncordon a >/dev/null
timeout 60 "$C" fleet roll -y --retries 0 &>roll.log
rolled=$?
head -c 2M /dev/urandom >img
"$C" template create u --host b --from img &>create.log
made=$?
[ $drained$rolled$made = 000 ] && stop 0 "holds: drain, roll and a new u all exit 0"
stop 1 "FAULT: prune --force $pruned; drain $drained ($(tail -n 2 drain.log | tr '\n' ' ')); roll $rolled; a new u $made ($(oneline create.log 80))"
