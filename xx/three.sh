x -t 12 -l 35 -m 4 $B sandboxes 1/16
x -c 0-1 -l 20 -e ROOM=1 $B dense 1/1024 --compress off
x -t 10 -l 35 -m 4 $B sandboxes 1/16
x -c 0-1 -l 20 -e ROOM=1 $B dense 1/1024 --compress off
x -l 35 -m 4 $B sandboxes 1/16
