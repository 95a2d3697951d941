#!/bin/bash
# Promise: published figures are at most 10 s old, and `vm list` is true at rest. Large fleets are
# listed from what the agents publish.
# Steps: the path from an agent to one of two addresses of etcd is 4 s slow for a moment. A VM is
# paused just then, and resumed 1.5 s later.
# Expected: the listing soon says `running`.
# Instead: the first write is repeated on the other path, and its slow copy lands after the next
# write, since it has no condition on its key. The agent remembers what it wrote last, so the
# running VM is listed as `paused` for five minutes. A host's figures have no such limit.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

start_etcd
slow_paths 2401 2402
machine a 10.99.0.2
agent a 10.99.0.2 128MiB --etcd "$paths"
ready a
vms a 1 4MiB
sleep 3
slow=slow-$(busiest_path a)
$trigger && echo 4 >"$slow"
"$C" vm pause v1 >/dev/null || stop 2 "no pause"
sleep 1.5
rm -f "$slow"
"$C" vm resume v1 >/dev/null || stop 2 "no resumption"
sleep 30
state() { "$C" vm list "$@" -o json | field 'j[0]["state"]'; }
[ "$(state --published)" = running ] && stop 0 "holds: the VM is listed as running"
stop 1 "FAULT: 30 s after vm resume the VM is published as $(state --published), and its agent says $(state --live)"
