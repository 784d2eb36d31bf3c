#!/bin/bash
# Each call runs the next part of the race.
[ -x target/release/ledgerline ] || exit 0
n=$(($(cat part 2>/dev/null || echo 0) + 1)); echo $n > part
set -f
r="timeout -s INT 100 python3 scripts/race_reads.py"; S='*.net+w.feed'
case $n in
1) LL_SHARED=1 $r many:OldBusy,OldBusy,OldBusy! one:OldBusy,OldBusy ;;
2) $r many:base,base!,NoNaps,NoNaps+NoGather,Awake=1,base,NoNaps,Four,Four+NoNaps one:base,base,OldBusy ;;
3) LL_SHARED=1 REPLICAS=2 EACH=2 RIDERS=1000 $r sysbench:base,base history:base,base orm:base,base orm-hot@32:base,base ;;
4) each=base,Four,Awake=1+Four,Awake=300+Four,base,Four
   REPLICAS=2 EACH=2 RIDERS=1000 $r sysbench:$each history:$each orm:base,Four,base,Four orm-hot@32:base,Four,Four+Hurry,Four,Four+Hurry tpcc@128:base,base,Cols,Cols+Four,Cols+Four+Awake=300 ;;
5) PG_BIN=/opt/pg18/bin timeout -s INT 80 python3 scripts/benchmark.py --peer --port 21800 --riders 1000 --cache-mb 4096 --seconds 3 --skip-check assorted@orm-hot@32 tpcc@8@128 ;;
esac 2>&1
