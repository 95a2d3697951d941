#!/bin/bash
# Promise: the metrics and the page tell the truth. The figure for shared memory "can be half a
# minute old" on a host with 160 GiB of VMs.
# Steps: an agent with no VMs is frozen for 5 s during a scrape. A template of 32 MiB is then made,
# whose frames count as shared.
# Expected: the metrics show it within half a minute.
# Instead: a census is kept for 50 times as long as it took by the clock, so for over four minutes,
# and nothing says how old it is.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

start_etcd
machine a 10.99.0.2
agent a 10.99.0.2 16GiB --http 10.99.0.2:7480
a=$!
ready a
$trigger && { python3 - $a <<'P' || stop 2 "the freeze missed the scrape"; }
import os, select, signal, socket, sys, time
for _ in range(10):
    s = socket.create_connection(("10.99.0.2", 7480)); s.sendall(b"GET /metrics HTTP/1.0\r\n\r\n"); time.sleep(.004)
    os.kill(int(sys.argv[1]), signal.SIGSTOP); missed = select.select([s], [], [], 5)[0]; os.kill(int(sys.argv[1]), signal.SIGCONT)
    if s.recv(1) and not missed: sys.exit()
    time.sleep(3)
sys.exit(1)
P
retry 10 "'$C' template create t --host a --size 32MiB" || stop 2 "no template"
began=$SECONDS
figure() { get http://10.99.0.2:7480/metrics | awk -v key="caravan_memory_bytes{use=\"$1\"}" '$1 == key { print $2 }'; }
while ((SECONDS - began < 60)); do
  [ "$(figure shared)" != 0 ] && stop 0 "holds: the figure was right after $((SECONDS - began)) s"
  sleep 1
done
stop 1 "FAULT: a minute after the template was made, shared is $(figure shared) and private is $(figure private), on a host with no VM"
