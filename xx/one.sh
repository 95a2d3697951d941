round() {
  x -v $B sandboxes 1/16
  x $1 -l 30 -m 4 $B sandboxes 1/16
  x -v $B herd 1/16 --mbit 10000
  x -v -l 30 $B crowd 1/64
  x -v -b 32 -l 40 $B crowd 1/64
  x -l 30 $B sandboxes 1/2
  echo "at $SECONDS"
}
round
for i in 1 2 3; do x -v -l 140 $B lumenfield 1/128 --mbit 100 & done
for i in 1 2 3; do x -v $B xx/giant.toml 1/16; done; wait
round
round -v
