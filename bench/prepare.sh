#!/bin/bash
# Throwaway: builds both checkouts, and touches the memory.
set -e
export DEBIAN_FRONTEND=noninteractive
apt-get update -qq
apt-get install -qq --no-install-recommends qemu-system-x86 nasm iproute2 nftables procps openssl >/dev/null 2>&1
python3 - <<'P' &
import mmap, os, time
for i in range(8):
    if os.fork() == 0:
        m = mmap.mmap(-1, 15000 << 20, flags=mmap.MAP_PRIVATE); m.madvise(14); m.madvise(23); time.sleep(10); os._exit(0)
for i in range(8): os.wait()
P
wait
export CCACHE_DISABLE=1
cd ../candidate; ./dev build >/tmp/new.log 2>&1 & new=$!
while [ ! -e build/build.ninja ] && kill -0 $new; do sleep 1; done
sleep 60
cd ../start; nice ./dev build >/tmp/old.log 2>&1 || tail -5 /tmp/old.log
wait $new || { tail -30 /tmp/new.log; exit 1; }
