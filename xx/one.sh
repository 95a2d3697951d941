ulimit -n; grep -m1 'model name' /proc/cpuinfo

x -x 1 $B sandboxes 1/16
x -x 7 -t 26 -p /tmp/p -n 21 -w begin:sblt,sblt:spau,spau:srec,srec:end $B sandboxes 1/16
x -x 7 -t 22 -l 35 -m 4 -e X_PLAN=1 -p /tmp/p -n 27 -w begin:sblt,sblt:spau,spau:srec,srec:end $B sandboxes 1/16
x -x 7 -t 10 -p /tmp/p -n 24 -w srec:end $B crowd 1/64
x -x 7 -t 14 -p /tmp/p -n 15 -w begin:sblt,sblt:end $B herd 1/16 --mbit 10000
x -v -t 6 $B xx/giant.toml 1/16
x -x 1 $B sandboxes 1/16 --mode relay
x -x 1 -e X_SPIN=20 $B sandboxes 1/16
x -x 1 -e X_NICE=10 $B sandboxes 1/16
x -x 1 -e X_NOUSE=1 $B sandboxes 1/16
x -x 1 -e X_NICE=10 $B crowd 1/64
for e in "-e X_NOUSE=1 -e X_NOSHORT=1" "-e X_NOSHORT=1" "" "-e X_NICE=10" "-e X_SPIN=20"; do x -b 128 -l 15 -e ROOM=1 $e $B dense 1/1024 --compress off; done
x -b 32 -l 20 $B crowd 1/64
x -b 32 -l 20 -e X_NICE=10 $B crowd 1/64
