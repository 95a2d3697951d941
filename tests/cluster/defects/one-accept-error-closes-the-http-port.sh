#!/bin/bash
# Promise: /healthz gives 200 while the agent works, and the metrics and alerts tell the truth.
# Steps: one accept(2) on the agent's --http port fails with ENFILE, as it does while the machine's
# table of files is full.
# Expected: the next request is answered.
# Instead: cpp-httplib closes the listener on any error but EMFILE. The port stays shut until the
# agent restarts, and nothing is logged.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

start_etcd
machine a 10.99.0.2
agent a 10.99.0.2 128MiB --http 10.99.0.2:7480
a=$!
ready a
status() { get -o /dev/null -w '%{http_code}' http://10.99.0.2:7480/healthz; }
[ "$(status)" = 200 ] || stop 2 "the port never answered"
lines=$(wc -l <a.log)
inject $a -e trace=accept,accept4 -e inject=accept,accept4:error=ENFILE:when=1
status >/dev/null
injected
is_healthy() { [ "$(status)" = 200 ]; }
for _ in {1..15}; do
  is_healthy && break
  sleep 1
done
is_healthy && stop 0 "holds: /healthz answers"
stop 1 "FAULT: 15 s later the port refuses connections, the host is $("$C" host show a -o json | field 'j["state"]'), and $(($(wc -l <a.log) - lines)) lines were logged"
