#!/bin/bash
# Promise: "You need do nothing when etcd returns. Hosts may show as unreachable for a few seconds
# more."
# Steps: etcd is given by name. Four agents start while the name does not resolve, and 75 s later it
# does.
# Expected: they join within a few seconds.
# Instead: gRPC's resolver has a back-off of its own, of up to 120 s, which the settings for
# reconnecting do not touch.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

ETCD_ADDRESSES=10.99.0.1,etcd.test
echo 'hosts: files' >nsswitch
echo '127.0.0.1 localhost' >hosts
mount --bind nsswitch /etc/nsswitch.conf
mount --bind hosts /etc/hosts
name() { echo '10.99.0.1 etcd.test' >>hosts; }
if $trigger; then start_etcd; else name; fi # The control has etcd itself away for as long.
for i in 2 3 4 5; do
  machine h$i 10.99.0.$i
  agent h$i 10.99.0.$i 64MiB --etcd https://etcd.test:2379
done
sleep 75
if $trigger; then name; else start_etcd; fi
sleep 15
joined=$("$C" host list -o json | field 'sum(h["state"] == "ready" for h in j)') ||
  stop 2 "etcd does not answer"
[ "$joined" = 4 ] && stop 0 "holds: all four have joined"
stop 1 "FAULT: 15 s after the name resolved, $joined of 4 agents have joined"
