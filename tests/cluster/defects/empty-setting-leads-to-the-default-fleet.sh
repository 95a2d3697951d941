#!/bin/bash
# Promise 75: an empty value is refused.
# Steps: agent.toml has empty values for etcd, certs and state_dir.
# Instead: the agent joins the fleet of operator.toml, and keeps its state in the working folder.
# With --control the empty values are flags too.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a
machine c 10.99.0.7
mkdir -p "$HOME"/.config/caravan cwd
printf 'etcd="%s"\ncerts="%s"\n' $CARAVAN_ETCD "$D"/certs >"$HOME"/.config/caravan/operator.toml
unset CARAVAN_ETCD CARAVAN_CERTS
printf 'name="c"\nmemory="64MiB"\nlisten="10.99.0.7:7400"\nstate_dir=""\netcd=""\ncerts=""\n' >c.toml
cd cwd || exit
flags=()
$trigger || flags=(--etcd "" --state-dir "")
ip netns exec c "$C" agent --config ../c.toml "${flags[@]}" &>../c.log &
retry 5 "'$C' host show c" || stop 0 "holds: $(oneline ../c.log)"
sleep 1
stop 1 "FAULT: it joined the default fleet, and keeps its state in the working folder: $(echo *)"
