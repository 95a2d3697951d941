#!/bin/bash
# Promises 81, 47: while a roll holds a host it takes no template, and a roll that loses a last copy
# does not end as done.
# Steps: a and b hold template u. A roll reinstalls a. During the hook of a later roll that
# reinstalls a again, a second operator moves u from b to a (copy, then delete without --force).
# --control: a did not hold u before the first roll.
# shellcheck source=tests/cluster/defects/lab.sh
. "$(dirname "$0")/lab.sh"
fleet a b
stop_agent a
boot a --label r=1
ready a
head -c 2M /dev/urandom >img
"$C" template create u --host b --from img >/dev/null || stop 2 "no template"
$trigger && "$C" template copy u --to a >/dev/null
begin() {
  rm -f in go
  timeout 60 "$C" fleet roll -y --selector r=1 --expect-restart --exec "touch $D/in; until [ -e $D/go ]; do sleep .1; done" &>roll.log &
  roll=$!
  retry 20 "[ -e in ]" || stop 2 "no hook: $(oneline roll.log)"
}
reinstall() {
  power_off a
  rm -rf a
  touch go
  sleep 1
  boot a --label r=1
  ready a
  wait $roll
}
begin
reinstall || stop 2 "the first roll failed: $(oneline roll.log)"
begin
"$C" template copy u --to a &>copy.log
copied=$?
"$C" template delete u --host b &>delete.log
deleted=$?
reinstall
rolled=$?
files=$(find a b -name 'u' -o -name 'u@*' | wc -l)
[ "$files" = 0 ] && [ $rolled = 0 ] &&
  stop 1 "FAULT: copy to the held host exited $copied, delete without --force $deleted, the roll $rolled ($(grep ^state roll.log | tr -s ' ')), and no file of u is left; vm create: $("$C" vm create z --host b --template u 2>&1 | head -c 200)"
stop 0 "holds: copy $copied ($(oneline copy.log)), delete $deleted, roll $rolled, $files files"
