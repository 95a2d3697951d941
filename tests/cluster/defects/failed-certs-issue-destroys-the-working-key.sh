#!/bin/bash
# Promise: an error gives its reason and an exit code, and changes nothing.
# Steps: the disk of the authority's folder has one block left. The operator issues a new key to a
# name that has one.
# Expected: the command fails, and the old key and certificate still work.
# Instead: the key is replaced before the certificate is written. The old key is gone, the new one
# has no certificate, and every command is refused.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

mkdir disk
mount -t tmpfs -o size=1m none disk
trap 'cd /; umount -l "$D/disk"; rm -rf "$D"' EXIT
start_etcd
cp -a certs disk/
export CARAVAN_CERTS=$D/disk/certs
retry 20 "'$C' host list" || stop 2 "the operator was never admitted"
$trigger && {
  cat /dev/zero >disk/filler 2>/dev/null
  truncate -s -4096 disk/filler
}
"$C" certs issue "$CARAVAN_CERTS" --operator operator &>/dev/null
code=$?
rm -f disk/filler
said=$("$C" host list 2>&1) &&
  stop 0 "holds: certs issue exited with $code, and the operator's identity works"
stop 1 "FAULT: certs issue exited with $code, and now every command says: ${said//$D\//}"
