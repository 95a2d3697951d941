#!/bin/bash
c=$1/caravan; export CARAVAN_HOME=$(mktemp -d /tmp/data-home-XXXX); img=/tmp/data_img.$2
[ -e $img ] || openssl enc -aes-128-ctr -K 00 -iv 00 </dev/zero 2>/dev/null | head -c ${2}M >$img
TIMEFORMAT=%2R/%1U+%1S
$c up --hosts 2 --memory 10GiB >/dev/null 2>&1
{ time $c template create t --from $img --host h1 >/dev/null; time $c template copy t --to h2 >/dev/null
  $c vm create v --template t --host h1 >/dev/null; time $c vm dump v >/dev/null; } 2>&1 | xargs -0 | tr '\n' ' '
$c down >/dev/null 2>&1; rm -rf $CARAVAN_HOME
