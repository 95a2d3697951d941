#!/bin/bash
# box.sh CASES: the first call runs the cases; every call prints the next part of what they said.
here=$(cd $(dirname $0); pwd); o=/tmp/crowds-out
if [ ! -e $o ]; then
  cd ../candidate; B=$PWD/build/bin; ulimit -n $(ulimit -Hn)
  x() { [ $SECONDS -lt ${LIMIT:-420} ] && timeout -k 5 200 $here/x.py "$@"; }
  warm() { for i in $(seq 16); do python3 -c "import mmap; m=mmap.mmap(-1,$1<<30,flags=mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS|mmap.MAP_POPULATE); import time; time.sleep(3)" & done; wait; }
  warm 4; . $here/$1 > $o 2>&1; echo "END $SECONDS" >> $o; echo 0 > $o.n
fi
n=$(cat $o.n); echo $((n + 1)) > $o.n
tail -c +$((n * 1950 + 1)) $o | head -c 1950; exit 0
