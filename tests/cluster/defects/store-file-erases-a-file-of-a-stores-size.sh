#!/bin/bash
# Promise 53: a mistake loses nothing.
# Steps: --store-file names a file that has a page of zeros and then 1 MiB of data.
# Instead: that is the shape of a store, so it is emptied.
# With --control the file is a page shorter.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a
stop_agent a
n=1048576
! $trigger && n=$((n - 4096))
{
  head -c 4096 /dev/zero
  head -c $n /dev/urandom
} >img
sum=$(md5sum <img)
boot a --store-file "$D/img"
sleep 2
[ "$sum" = "$(md5sum <img)" ] && stop 0 "holds: $(tail -n 1 a.log)"
stop 1 "FAULT: the image is erased"
