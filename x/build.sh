apt-get update -qq; apt-get install -qq -y linux-perf iproute2 nftables >/dev/null; ./dev build >/tmp/b.log 2>&1 || { tail -20 /tmp/b.log; exit 1; }
python3 -c "
import mmap, os, time
for i in range(29):
    if os.fork() == 0: m = mmap.mmap(-1, 4 << 30, mmap.MAP_PRIVATE); m.madvise(14); m.madvise(23); open('/tmp/warm%d' % i, 'w')
    else: continue
    while len([f for f in os.listdir('/tmp') if f.startswith('warm')]) < 29: time.sleep(.2)
    os._exit(0)
for i in range(29): os.wait()"
