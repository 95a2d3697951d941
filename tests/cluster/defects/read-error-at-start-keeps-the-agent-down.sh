#!/bin/bash
# Promise: an agent that is killed is restarted and adopts its VMs. The unit says that exit code 2
# is "a mistake in the configuration, which trying again will not mend".
# Steps: an agent is killed. As the next one starts, one read of its certificate fails with EIO. The
# script plays systemd's part by the unit's settings.
# Expected: it tries again, or exits with a code after which the unit restarts it.
# Instead: every failed read is called bad input. It exits with 2, and the host has no agent until
# somebody starts one.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

unit=$SRC/packaging/debian/caravan.caravan-agent.service
start_etcd
machine a 10.99.0.2
agent a 10.99.0.2 128MiB
a=$!
ready a
vms a 1 4MiB
end $a
gated_agent a 10.99.0.2 128MiB
a=$!
inject $a -P "$D/certs/host-a.crt" -e trace=read,pread64 -e inject=read,pread64:error=EIO:when=1
touch go
injected
retry 5 "! kill -0 $a" || {
  ready a
  stop 0 "holds: the agent has started"
}
wait $a
code=$?
[ $code != 0 ] && ! grep -qE "^RestartPreventExitStatus=(.* )?$code( |$)" "$unit" &&
  stop 0 "holds: it exited with $code, and the unit restarts it"
stop 1 "FAULT: it exited with $code, after which the unit never restarts it: $(tail -1 a.log | sed "s|$D/||g")"
