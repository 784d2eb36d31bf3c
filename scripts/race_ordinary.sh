#!/bin/bash
# Races the switches in /tmp/knobs: polling, loops, confirmation, asking first, staying awake, lingering.
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turn
B=$PWD/../candidate/target/release/ledgerline; cd ../candidate; D=/var/tmp/race
echo 0 0 0 0 0 0 >/tmp/knobs
$B up --dir $D --detach $([ -d $D ] || echo --storage-nodes 6 --replicas 2 --cache-mb 8192) >/dev/null
S=$($B status --dir $D --json); U=$(python3 -c "import json,sys; print(json.load(sys.stdin)['dsn'])" <<<$S)
P=$(python3 -c "import json,sys; print([n['pid'] for n in json.load(sys.stdin)['nodes'] if n['role']=='writer'][0])" <<<$S)
if ((n == 0)); then
  psql $U -Xq -f workloads/assorted/schema.sql -c 'analyze wallets, books' & pgbench -iq -s 50 $U 2>/dev/null &
  psql $U -Xq -v warehouses=16 -f workloads/tpcc/schema.sql
  for w in $(seq 16); do psql $U -Xq -v w=$w -f workloads/tpcc/warehouse.sql & done; wait; psql $U -Xq -f workloads/tpcc/indexes.sql
fi >/dev/null
TP="-c 128 -j 16 -D warehouses=16 $(for s in new-order@45 payment@43 order-status@4 delivery@40 stock-level@4; do echo -n "-f workloads/tpcc/${s%@*}.pgbench@${s#*@} "; done)"
ORM="-c 256 -j 8 -f workloads/assorted/orm.pgbench"
warm() { for t in "$@"; do psql $U -Xqc "select count(*) from $t" >/dev/null & done; wait; }
ticks() { awk '{print $14+$15}' /proc/$1/stat; }
busy() { awk '/^cpu /{print $2+$3+$4+$7+$8, $9}' /proc/stat; }
run() { k=$1; shift; echo $k >/tmp/knobs; sleep .05
  pgbench -n -M prepared -T 3 -r "$@" $U >/tmp/out 2>&1 & g=$!
  sleep 1.2; a=$(ticks $P) c=$(ticks $g); read b s < <(busy); sleep 1.5; read b2 s2 < <(busy)
  echo -n "[$k] w$((($(ticks $P)-a)/15)) g$((($(ticks $g)-c)/15)) m$(((b2-b)/15)) s$(((s2-s)/15)) "; wait $g
  awk '/^tps/{printf "%d |", $3} /^ +[0-9.]+ +0 +[A-Z]/&&n++<7{printf " %.2f", $1} END{print ""}' /tmp/out; }
all() { for k in "0 0 0 0 0 0" "0 0 1 0 0 0" "1 0 1 0 0 0" "2 0 1 0 0 0" "2 0 1 1 0 0" "2 0 1 1 300 0" "2 8 1 1 0 0" "0 8 1 1 0 0" "2 0 1 1 0 3" "2 0 2 0 0 0" "0 0 2 0 0 0" "0 0 0 0 0 0"; do run "$k" "$@"; done; }
prof() { (sleep 1.2; perf record -q -p $P -F 2000 -o /tmp/p sleep 1.5) & run "$@"; wait
  perf report -i /tmp/p --sort comm,dso --stdio 2>/dev/null | grep -v '^#' | head -6 | sed 's/  */ /g;s/.kallsyms//' | tr -d '\n'
  perf report -i /tmp/p --comm sql --sort sym --stdio 2>/dev/null | grep -v '^#' | head -50 | sed 's/::{{closure}}//g;s/\[.\].*:://;s/\[k\]//;s/  */ /g' | cut -c1-34 | tr -d '\n%'; }
case $n in
0) run "0 0 0 0 0 0" $ORM; all $ORM ;;
1) warm stock customer order_line orders item; run "0 0 0 0 0 0" $TP; all $TP ;;
2) warm pgbench_accounts; for k in "0 0 0 0 0 0" "0 0 1 0 0 0" "2 0 1 0 0 0" "3 0 1 0 0 0" "3 0 1 0 300 0" "0 0 2 0 0 0"; do run "$k" -S -c 1; done
   for k in "0 0 0 0 0 0" "2 0 1 1 0 0" "0 0 2 0 0 0"; do run "$k" -S -c 128 -j 8;  run "$k" -c 128 -j 8; done ;;
3) warm books; run "0 0 0 0 0 0" $ORM -j 16; run "2 0 1 1 0 0" $ORM -j 16; prof "0 0 1 0 0 0" $ORM ;;
4) warm stock customer order_line orders item; run "0 0 0 0 0 0" $TP; prof "0 0 1 0 0 0" $TP ;;
5) warm books wallets; W="-c 256 -j 8 -f workloads/assorted/wallet.pgbench";  prof "0 0 0 0 0 0" $W ;;
esac
$B down --dir $D >/dev/null
