#!/bin/bash
cd ../candidate; n=$(($(cat /tmp/n 2>/dev/null)+1)); echo $n >/tmp/n
L='lumenfield 1/4'; D='dense 1/16'; r() { x/run.py build/bin/caravan "$@" | cut -c1-900; }
case $n in
1) lscpu | grep "Model name"; grep -owE "avx512f|vaes" /proc/cpuinfo | sort -u; r "all||$L|t";;
2) r "all||$L|p" | grep -v "control\|guests\|tick";;
3) r "shelf|TMPFS=0 CIPHER=0 LAYOUT=0 SURVEY=4|$L|m" "nocipher|CIPHER=0|$L" "notmpfs|TMPFS=0|$L";;
4) r "ahead0|AHEAD=0|$L" "ahead8|AHEAD=8|$L|t";;
5) r "b256|BATCH=256 QUEUE=2|$L|t" "q4|QUEUE=4|$L";;
6) r "nolimit|LIMIT=0|$L|m" "nt|NT=1|$L" "unsent|UNSENT=400|$L";;
7) r "dense||$D|t";;
8) r "dense||$D|p" | grep -v "guests";;
9) r "uni||uniform 1/16 |m" "sand||sandboxes 1/16|t";;
10) r "big||lumenfield 3/4|t";;
esac
