#!/bin/bash
# Promise: an error gives its true reason, and `template create --from` imports a file.
# Steps: an operator imports 4 MiB over an uplink of 768 kbit/s with half a second of queue. Nothing
# fails.
# Expected: it takes about 45 s.
# Instead: gRPC's ping waits behind the upload's own bytes for over 3 s, so the command says that
# the agent does not answer, each time.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

start_etcd
machine a 10.99.0.2
agent a 10.99.0.2 64MiB
ready a
head -c 4M /dev/urandom >image
$trigger && rate=768kbit || rate=10mbit
machine desk 10.99.0.3
tc -n desk qdisc add dev eth0 root tbf rate "$rate" burst 32kb latency 500ms
said=$(timeout 100 ip netns exec desk "$C" template create t --host a --from image 2>&1) &&
  stop 0 "holds: the template was imported"
stop 1 "FAULT: with the host $("$C" host show a -o json | field 'j["state"]'), the import says: ${said:0:150}"
