S="$B sandboxes 1/16 --rtt 0ms"
x -x 4 -z 2 $S
x -x 7 -t 14 -l 22 -z 4 -m 4 -e X_PLAN=1 -p /tmp/p1 -w begin:sblt,sblt:spau,spau:end -n 9 $S
x -x 5 -t 8 -l 20 -m 4 -e X_LINE=2 -e X_HAND=256 $S
x -x 5 -t 8 -l 20 -m 4 -e X_NICE=10 $S
x -x 5 -t 8 -l 20 -m 4 -e X_BATCH=1 -e X_SPIN=20 -e X_LINE=2 $S
x -x 1 -l 20 -m 4 -e X_STOP=1 $S
for e in "" "-e X_LINE=2" "-e X_BATCH=1" "-e X_NICE=10" ""; do x -x 1 $e $S; done
x -x 4 -t 8 -l 30 $B sandboxes 1/2 --rtt 0ms
