x -x 1 $B sandboxes 1/16
x -x 5 -t 16 -l 30 -m 4 -e X_PLAN=1 $B sandboxes 1/16
x -x 1 -v $B sandboxes 1/16
x -x 1 -e X_HAND=160 $B sandboxes 1/16
x -x 1 -e X_NOLINE=1 $B sandboxes 1/16
x -x 1 -t 12 -l 30 -m 4 -e X_HAND=160 $B sandboxes 1/16
x -x 1 $B herd 1/16 --mbit 10000
x -x 1 -e X_HAND=160 $B herd 1/16 --mbit 10000
x -x 1 $B herd 1/16 --mbit 10000 --mode precopy
for e in "-e X_NOUSE=1 -e X_NOSHORT=1" "-e X_NOSHORT=1" "" "-e X_NICE=10"; do x -c 0-1 -l 20 -e ROOM=1 $e $B dense 1/1024 --compress off; done
x -x 1 -e X_HAND=160 $B sandboxes 1/16
x -x 1 -t 8 -l 30 $B sandboxes 1/2
