#!/bin/bash
# Promise: `certs renew` "is safe to run at any time", and "the earlier certificate stays valid
# until its own end".
# Steps: a host's certificate is renewed on a machine whose clock is two days ahead. The clock is
# put right, and the renewal repeated.
# Expected: the agent keeps the certificate that is valid now, or at least takes the second renewal.
# Instead: it takes one that is not yet valid, and nobody can reach it. It refuses the second, which
# ends sooner, and a restart does not help.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

start_etcd
machine a 10.99.0.2
mkdir own
cp certs/{ca.crt,host-a.*} own/
CARAVAN_CERTS=$D/own agent a 10.99.0.2 128MiB
a=$!
ready a
vms a 1 4MiB
sleep 1
$trigger && ahead=+2d || ahead=+0d
FAKETIME_DONT_FAKE_MONOTONIC=1 timeout 40 faketime -f "$ahead" "$C" certs renew "$D/certs" --host a &>first.log
sleep 6
works() { "$C" vm pause v1 && "$C" vm resume v1; }
retry 2 works && stop 0 "holds: the host takes commands after the renewal"
"$C" certs renew "$D/certs" --host a &>second.log
cp certs/host-a.crt own/
kill $a
wait $a
CARAVAN_CERTS=$D/own agent a 10.99.0.2 128MiB
sleep 8
works &>/dev/null && stop 1 "FAULT: the renewal shut the host out until it was repeated"
stop 1 "FAULT: the host is $("$C" host show a -o json | field 'j["state"]') even after a right renewal, a copy by hand and a restart: $(works 2>&1 | cut -c1-170)"
