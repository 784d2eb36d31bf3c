#!/bin/bash
# Times ordinary transactions, large deletes, plans and pgbench on the checkouts ../start and ../candidate, a part in each call.
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turn
OLD=$PWD/../start/target/release/ledgerline NEW=$PWD/../candidate/target/release/ledgerline; cd ../candidate
export PG_BIN=/opt/pg18/bin
up() { B=$1 D=$2; shift 2; $B up --dir $D --detach $([ -d $D ] || echo --storage-nodes 6 --replicas 0 --cache-mb 8192 "$@") >/dev/null
  U=$($B status --dir $D --json | python3 -c "import json,sys; print(json.load(sys.stdin)['dsn'])"); }
down() { $B down --dir $D >/dev/null; }
TP="-c 128 -j 16 -D warehouses=16 $(for s in new-order@45 payment@43 order-status@4 delivery@40 stock-level@4; do echo -n "-f workloads/tpcc/${s%@*}.pgbench@${s#*@} "; done)"
run() { pgbench -n -M prepared -T 3 "$@" $U 2>&1 | awk '/^tps/{printf "%d ", $3}'; }
loads() { up $1 /var/tmp/l$n
  { psql $U -Xq -f workloads/assorted/schema.sql -c 'analyze wallets, books' & pgbench -iq -s 5 $U 2>/dev/null &
  psql $U -Xq -v warehouses=16 -f workloads/tpcc/schema.sql
  for w in $(seq 16); do psql $U -Xq -v w=$w -f workloads/tpcc/warehouse.sql & done; wait; psql $U -Xq -f workloads/tpcc/indexes.sql; } >/dev/null
  s=$(awk '/^cpu /{print $9}' /proc/stat)
  for i in 1 2 3; do echo -n "orm "; run -c 256 -j 8 -f workloads/assorted/orm.pgbench; echo -n "tpcc "; run $TP; done
  echo -n "steal $(($(awk '/^cpu /{print $9}' /proc/stat)-s)) lone read "; run -S -T 1; run -S -T 1; run -S -T 1
  echo -n "lone orm "; run -T 1 -f workloads/assorted/orm.pgbench; echo -n "orm-hot "; run -T 2 -c 32 -j 4 -f workloads/assorted/orm-hot.pgbench; down; rm -rf $D; }
fill() { psql $1 -Xq -c "create table big (id bigint primary key, account int, amount bigint, note text)" \
  -c "insert into big select i, i % 1003, i % 1000, 'note ' || i from generate_series(1,8000000) i" -c 'vacuum analyze big'; }
del() { for i in $2; do psql $1 -Xq -c '\timing' -c "delete from big where id between ${i}000001 and $((i+1))000000" | awk '{printf "%d ", $2}'; done; echo; }
case $n in
0) loads $OLD ;;
1) loads $NEW ;;
2) P=$(scripts/peer.sh up /var/tmp/peer 5600); up $OLD /var/tmp/d --no-tls; fill $P & fill $U; wait
   echo -n "delete pg "; del $P "1 2 3"; echo -n "old "; del $U "1 2 3"; down
   up $NEW /var/tmp/d; psql $U -XAtc 'select count(*) from big'; echo -n "new "; del $U "4 5 6"; down ;;
3) P=$(scripts/peer.sh up /var/tmp/peer 5600); up $NEW /var/tmp/d
   /opt/v/bin/python scripts/benchmark_plans.py --dsn $U --peer $P | sed 's/ ms//g;s/  */ /g'; down ;;
4) scripts/peer.sh down /var/tmp/peer; rm -rf /var/tmp/{peer,d} ;;
5) scripts/benchmark_pgbench.py --scale 50 --seconds 2 --clients 1 128 ;;
esac
