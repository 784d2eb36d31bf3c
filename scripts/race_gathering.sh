#!/bin/bash
# Races the switches in /tmp/knobs: gathering (1 none, 2 no groups, 3 always groups and no gathering), lingering, undo.
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turn
cd ../candidate; B=$PWD/target/release/ledgerline; D=/var/tmp/race$n
echo 0 0 0 >/tmp/knobs
up() { $B up --dir $D --detach --storage-nodes 6 --replicas 2 --cache-mb 8192 >/dev/null
  S=$($B status --dir $D --json); U=$(python3 -c "import json,sys; print(json.load(sys.stdin)['dsn'])" <<<$S)
  P=$(python3 -c "import json,sys; print([n['pid'] for n in json.load(sys.stdin)['nodes'] if n['role']=='writer'][0])" <<<$S)
  psql $U -Xq -f workloads/assorted/schema.sql -c 'analyze wallets, books'; }
down() { $B down --dir $D >/dev/null; rm -rf $D; }
ticks() { awk '{print $14+$15}' /proc/$1/stat; }
busy() { awk '/^cpu /{print $2+$3+$4+$7+$8, $9}' /proc/stat; }
run() { echo $1 >/tmp/knobs; sleep .05
  pgbench -n -M prepared -T 2 -c $3 -j 8 -f workloads/assorted/$2.pgbench $U >/tmp/out 2>&1 & g=$!
  sleep .9; a=$(ticks $P); read b s < <(busy); sleep 1; read b2 s2 < <(busy)
  echo -n "[$1] $2@$3 w$((($(ticks $P)-a)/10)) m$(((b2-b)/10)) s$(((s2-s)/10)) "; wait $g
  awk '/^tps/{printf "%d", $3} END{print ""}' /tmp/out; }
top() { perf report -i /tmp/p --comm $1 --sort sym --stdio 2>/dev/null | grep -v '^#' | head -$2 |
  sed 's/::{{closure}}//g;s/\[.\].*:://;s/\[k\]//;s/  */ /g' | cut -c1-30 | tr -d '\n%'; echo; }
pay() { scripts/benchmark.py --riders 2000000 --storage-nodes 6 --warmup 1 --seconds 2 --skip-check "$@" 2>&1; }
turns() { i=0; while read -r line; do case $line in flat*|pipelined*|open*) echo "[$(cat /tmp/knobs)] ${line:0:130}" | tr -s ' '
  i=$((i+1)); echo ${K[i % ${#K[@]}]} >/tmp/knobs;; esac; done; }
export PYTHONUNBUFFERED=1
case $n in
0) B=$PWD/../start/target/release/ledgerline; up; echo old
   for c in 256 256 256 256 128 128 64 32 256; do run "0 0 0" legs $c; done; run "0 0 0" wallet 256;  run "0 0 0" wallet 256; for c in 256 256 256; do run "0 0 0" orm $c; done; down ;;
1) up; for k in "0 0 0" "1 0 0" "2 0 0" "0 0 0" "1 0 0" "2 0 0" "0 1 0" "1 1 0" "2 1 0" "1 3 0" "2 3 0" "0 0 0" "1 0 0" "2 0 0"; do run "$k" legs 256; done; down ;;
2) up; run "0 0 0" legs 256; for c in 128 64 32; do for k in "0 0 0" "1 0 0" "2 0 0"; do run "$k" legs $c; done; done
   for k in "0 0 0" "0 0 0" "1 0 0" "2 0 0" "0 0 0" "1 0 0"; do run "$k" wallet 256; done; down ;;
3) up; for k in "0 0 0" "0 0 0" "2 0 0" "0 3 0" "0 0 0" "2 0 0" "0 3 0"; do run "$k" orm 256; done
   (sleep .7; perf record -q -p $P -F 2000 -o /tmp/p sleep 1.2) & run "0 0 0" orm 256; wait; down; top sql 62 ;;
4) K=("0 0 0" "1 0 0" "2 0 0" "1 1 0"); pay --clients 600 flat flat flat flat flat flat flat flat | turns ;;
5) rm -f /tmp/shares; export TMPDIR=/dev/shm; K=("0 0 0" "0 0 1"); pay --clients 2500 pipelined-deep pipelined-deep pipelined-deep pipelined-deep pipelined-deep |
   tee >(grep -m4 -c '^pipelined' >/dev/null; sleep 1.5; perf record -q -a -F 2000 -o /tmp/p sleep 1.2 & cat >/dev/null) | turns; sleep 1
   perf report -i /tmp/p --sort comm --stdio 2>/dev/null | grep -v '^#' | head -8 | tr -s ' ' | tr -d '\n'; top apply-worker 26; python3 scripts/race_shares.py ;;
esac
