#!/bin/bash
# Promise: no agent ends by itself, and an error gives its reason and changes nothing.
# Steps: as a VM is made, epoll_ctl(2) fails once with ENOSPC, as it does at
# fs.epoll.max_user_watches. ENOMEM does the same.
# Expected: `vm create` fails, or tries again.
# Instead: the call is inside CHECK, so the agent aborts, and with it every migration of the host.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

ulimit -c 0
start_etcd
machine a 10.99.0.2
agent a 10.99.0.2 128MiB
a=$!
ready a
vms a 1 4MiB
# Only a call that names a process, so that gRPC's own are left alone.
inject $a -e trace=epoll_ctl -e inject=epoll_ctl:error=ENOSPC:when=1 -P 'anon_inode:[pidfd]'
"$C" vm create v2 --host a --template t &>/dev/null
injected
sleep 2
kill -0 $a 2>/dev/null && stop 0 "holds: the agent runs on"
wait $a
stop 1 "FAULT: the agent ended with code $?: $(grep -o 'broken invariant.*' a.log)"
