#!/bin/bash
cd ../candidate; n=$(($(cat /tmp/n 2>/dev/null)+1)); echo $n >/tmp/n
L='lumenfield 1/4'; D='dense 1/16'; r() { x/run.py build/bin/caravan "$@" | cut -c1-900; }
case $n in
1) grep -owE "avx512f|vaes" /proc/cpuinfo | sort -u; r "new||$L" "collapse|TMPFS=0|$L" "old|TMPFS=0 FAR=1|$L";;
2) r "new||$L" "old|TMPFS=0 FAR=1|$L";;
3) r "new||$L" "collapse|TMPFS=0|$L" "q4|QUEUE=4|$L";;
4) r "dense||$D" "denseq4|QUEUE=4|$D" "uni||uniform 1/16";;
5) r "gbit||lumenfield 1/64 --mbit=1000";;
6) (for i in $(seq 14); do sleep 10; echo -n "$(free -g | awk '/Mem/{print $7}'):$(tail -1 /tmp/data-tl.csv | cut -d, -f2) "; done) & timeout 150 x/run.py build/bin/caravan "big||lumenfield 3/4|j"; kill $!;;
esac
