#!/bin/bash
# Promises 49, 54: placement finds a neighbour that can take the VMs, and a host that is called
# ready is.
# Steps: on host b only `caravan` was installed, and not `caravan-guest`. b holds the template. Host
# c is sound and empty.
# Expected: b's agent refuses to start or is passed over, and the drain commits.
# Instead: b starts with no warning, is ready, and passes `host check` and the dry run. Every drain
# picks it, and aborts.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

fleet a c
vms a 2 8MiB
IP[b]=10.99.0.9
machine b "${IP[b]}"
mkdir /run/netns/bin
programs=(caravan)
$trigger || programs+=(caravan-guest)
for program in "${programs[@]}"; do
  touch /run/netns/bin/"$program"
  mount --bind "${C%/*}/$program" /run/netns/bin/"$program"
done
C=/run/netns/bin/caravan boot b
retry 20 "! kill -0 ${PID[b]} || '$C' template copy t --to b"
"$C" drain a --dry-run &>/dev/null
dry=$?
codes=
for _ in 1 2 3; do
  timeout 30 "$C" drain a &>drain.log && stop 0 "holds: the drain committed: $(places)"
  codes="$codes $?"
done
stop 1 "FAULT: b is $("$C" host show b -o json | field 'j["state"]') and the dry run exits with $dry, but three drains exit with$codes beside the empty c: $(grep -o 'cannot start.*' drain.log | head -1)"
