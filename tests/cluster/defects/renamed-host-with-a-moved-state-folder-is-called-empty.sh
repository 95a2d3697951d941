#!/bin/bash
# Promise 21: a host that may be switched off is empty.
# Steps: a runs two VMs. Its agent is stopped, its state folder is put back from a copy (mv a a.old;
# cp -a a.old a), and the agent starts and adopts the VMs. Later only its name is changed: same
# address, same state folder. Then drain NEW && power off.
# --control: the folder is not replaced.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a b
vms a 2 8MiB
A1=$(address v1)
stop_agent a
$trigger && {
  mv a a.old
  cp -a a.old a
}
boot a
ready a
[ "$(places)" = "v1@a:running v2@a:running" ] || stop 2 "not adopted"
stop_agent a
"$C" certs issue "$D/certs" --host oslo >/dev/null
ip netns exec a "$C" agent --name oslo --listen 10.99.0.2:7400 --memory 128MiB --state-dir "$D/a" --label site=x &>new.log &
PID[a]=$!
retry 20 "! kill -0 ${PID[a]} || '$C' host show oslo -o json | grep -q store_path"
timeout 60 "$C" drain oslo &>drain.log || stop 0 "holds: $(oneline new.log 250)"
answers "$A1" || stop 2 "v1 was gone before"
power_off a
answers "$A1" ||
  stop 1 "FAULT: drain oslo exited 0 ($(oneline drain.log)) while v1 answered there; the power-off ended it"
