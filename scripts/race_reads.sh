#!/bin/bash
# Each call runs the next part of the race.
[ -x target/release/ledgerline ] || exit 0
n=$(($(cat part 2>/dev/null || echo 0) + 1)); echo $n > part
set -f
r="timeout -s INT 100 python3 scripts/race_reads.py"; S='*.net+w.feed'
case $n in
1) $r "many:base,base!,NoNaps!,$S+NoNaps!,NoConfirm!" ;;
2) $r "many:base,Four,AskFirst,Inline,NoBatch,Echoers+Four,Poll=1+Inline,Poll=30+Inline+Four,LoopPoll=100,NoGather+NoNaps,$S+*.sql+NoNaps,$S+NoNaps+NoGather+Four,$S+NoNaps+NoGather+Four+Poll=1!,base" ;;
3) LL_NET=1 $r "many:base,base!,$S+NoNaps" "one:base!,Four,$S,$S+Four!,NoConfirm" ;;
4) REPLICAS=2 EACH=2 WARM=2 $r "one:base,base!,LoopPoll+Four+$S!" "sysbench:base!,Four,AskFirst,$S,$S+Four,Poll=1+Four+$S,NoConfirm" ;;
5) REPLICAS=2 EACH=2 RIDERS=1000 $r "history:base!,Four,AskFirst,$S,$S+Four!,Poll=1+Four+$S,NoConfirm" "orm-hot@32:base,$S,$S+*.sql+w.volu+s.jour+w.appl,NoConfirm" "tpcc@128:base,base,Cols,Cols+$S+Four,NoConfirm,NoConfirm+Cols" ;;
esac 2>&1
