# shellcheck shell=bash disable=SC2034 # The scripts that source this use its variables.
# Puts a script in network, mount and process namespaces of its own, which end with it.
# $C is the program, $SRC the project's root, and $D the script's own folder.
set -u
[ $$ = 1 ] || exec unshare --net --pid --fork --kill-child --mount-proc bash "$0" "$@"
C=$(realpath "${CARAVAN_BIN:-./build/bin}")/caravan SRC=$PWD D=$(mktemp -d)
trap 'cd /; rm -rf "$D"' EXIT
cd "$D" || exit

stop() {
  echo "$2"
  exit "$1"
}

retry() {
  for _ in $(seq $((5 * $1))); do
    eval "$2" >/dev/null 2>&1 && return
    sleep .2
  done
  return 1
}

field() { python3 -c "import json,sys; j=json.load(sys.stdin); print($1)"; }
export CARAVAN_HOME=$D/home CARAVAN_CERTS=$D/certs CARAVAN_ETCD=https://10.99.0.1:2379
mkdir -p /run/netns
mount -t tmpfs none /run/netns
ip link set lo up
ip link add br0 type bridge
ip addr add 10.99.0.1/24 dev br0
ip link set br0 up
"$C" certs init "$D/certs" >/dev/null

start_etcd() {
  "$C" certs issue "$D/certs" --etcd-address "${ETCD_ADDRESSES:-10.99.0.1}" >/dev/null
  (
    "$C" etcd serve --name one --listen 10.99.0.1:2379 --members one=10.99.0.1:2380 \
      --data-dir etcd &>etcd.log &
    echo $! >etcd.pid
  )
}

machine() { # NAME IP
  "$C" certs issue "$D/certs" --host "$1" >/dev/null
  ip netns add "$1"
  ip -n "$1" link set lo up
  ip link add to-"$1" type veth peer name eth0 netns "$1"
  ip link set to-"$1" master br0 up
  ip -n "$1" addr add "$2"/24 dev eth0
  ip -n "$1" link set eth0 up
}

agent() { # NAME IP CAP [FLAGS]; leaves its pid in $!
  ip netns exec "$1" "$C" agent --name "$1" --listen "$2":7400 --memory "$3" --state-dir "$D/$1" --label site=x "${@:4}" &>>"$1".log &
}

ready() { retry 20 "'$C' host show $1 -o json | grep -q store_path" ||
  stop 2 "host $1 did not start"; }

vms() {
  "$C" template create t --host "$1" --size "$3" >/dev/null
  for i in $(seq "$2"); do "$C" vm create v"$i" --host "$1" --template t "${@:4}" >/dev/null; done
}
if [ "${1:-}" = --control ]; then trigger=false; else trigger=true; fi
export HOME=$D/user
mkdir -p "$HOME"
unset XDG_CONFIG_HOME XDG_STATE_HOME
declare -A PID IP

fleet() { # NAME...: etcd, and hosts of 128 MiB from 10.99.0.2 on
  local n=2 h
  start_etcd
  for h in "$@"; do
    IP[$h]=10.99.0.$((n++))
    machine "$h" "${IP[$h]}"
    boot "$h"
  done
  for h in "$@"; do ready "$h"; done
}

boot() {
  agent "$1" "${IP[$1]}" 128MiB "${@:2}"
  PID[$1]=$!
}

stop_agent() {
  kill "${PID[$1]}"
  wait "${PID[$1]}" 2>/dev/null
}

power_off() {
  {
    ip netns pids "$1" | xargs kill -9
    wait "${PID[$1]}"
  } 2>/dev/null
  sleep .3
}

address() { "$C" vm show "$1" -o json | field 'j["address"]'; }

answers() { [ "$(timeout 2 redis-cli -u "redis://$1" PING 2>/dev/null)" = PONG ]; }

places() { "$C" vm list -o json | field '" ".join(v["name"] + "@" + v["host"] + ":" + v["state"] for v in j)'; }

oneline() { tr -s '\n ' ' ' <"$1" | head -c "${2:-200}"; }

end() {
  kill -KILL "$1"
  wait "$1" 2>/dev/null
}

get() { curl -s --noproxy '*' -m 20 "$@"; }

slow_paths() { # PORT...: sets $paths to these ways to etcd
  python3 "$SRC/tests/cluster/defects/slow_paths.py" "$@" &
  local port
  paths=
  for port; do paths+=${paths:+,}${CARAVAN_ETCD%:*}:$port; done
  sleep .5
}

busiest_path() { # HOST: the port that its agent prefers
  ip netns exec "$1" ss -HtiO dst 10.99.0.1 | sed -nE 's/.*10\.99\.0\.1\]?:([0-9]+).*bytes_sent:([0-9]+).*/\2 \1/p' | sort -n | tail -1 | cut -d' ' -f2
}
