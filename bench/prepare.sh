#!/bin/bash
# Throwaway: builds ../start and this tree, and touches the memory.
set -e
export DEBIAN_FRONTEND=noninteractive CCACHE_DISABLE=1
apt-get update -qq
apt-get install -qq --no-install-recommends qemu-system-x86 nasm iproute2 nftables procps openssl >/dev/null 2>&1
(cd ../start; ./dev build >/tmp/old.log 2>&1) || { tail -30 /tmp/old.log; exit 1; }
./dev build >/tmp/new.log 2>&1 || { tail -30 /tmp/new.log; exit 1; }
python3 -c '
import mmap, os, time
for i in range(16):
    if os.fork() == 0:
        m = mmap.mmap(-1, 7500 << 20, flags=mmap.MAP_PRIVATE); m.madvise(14); m.madvise(23); time.sleep(3); os._exit(0)
for i in range(16): os.wait()'
