#!/bin/bash
# Promise 35: every command ends with a documented exit code.
# Steps: a job with no HOME, as under a system timer, runs `caravan host list` with --etcd and
# --certs, after its working folder was removed.
# Expected: the list.
# Instead: an uncaught exception and SIGABRT, while it looks for a local cluster that it would not
# use.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"

fleet a
ulimit -c 0
mkdir job
(
  cd job || exit
  $trigger && rmdir ../job
  env -u HOME -u CARAVAN_HOME "$C" host list --etcd "$CARAVAN_ETCD" --certs "$CARAVAN_CERTS"
  exit $?
) &>out.log
code=$?
[ $code -le 2 ] && stop 0 "holds: exit code $code"
stop 1 "FAULT: exit code $code: $(oneline out.log 180)"
