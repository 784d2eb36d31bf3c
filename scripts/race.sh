#!/bin/bash
# Each call runs the next of three loads, in the checkout that it is called from.
n=$(( $(cat .turn 2>/dev/null || echo 0) + 1 )); echo $n > .turn
rm -f /tmp/share-race.*
grep -q deeper scripts/benchmark.py || sed -i '/^    "pipelined-deep"/a\    "deeper": "--pipeline 64 --clients 256",' scripts/benchmark.py
run() { scripts/benchmark.py --riders 2000000 --storage-nodes 6 --warmup 2 "$@" 2>&1 | grep -v "^load" | cut -c1-${width:-330}; }
if [ $n -lt 3 ] && [ -e crates/engine/src/commit/race.rs ]; then
    (while :; do for it in 0 1 2 4 7 15 23; do echo $it > /tmp/share-race.conf; sleep 0.51; done; done) & turns=$!
    width=90 run --seconds 25 --skip-check $([ $n = 1 ] && echo pipelined-deep || echo deeper)
    kill $turns
else
    echo 7 > /tmp/share-race.conf
    run --seconds 5 pipelined-deep; run --seconds 5 deeper
fi
[ -e /tmp/share-race.log ] || exit 0
awk '{ split($2, k, "="); if (k[2] < 300) next; n[$1]++; f = NF; for (i = 2; i <= NF; i++) { split($i, p, "="); h[i] = p[1]; s[$1, i] += p[2] } }
     END { for (i = 2; i <= f; i++) printf " %s", h[i]; print ""
           for (c in n) { printf "%s (%d):", c, n[c]; for (i = 2; i <= f; i++) printf " %d", s[c, i] / n[c]; print "" } }' /tmp/share-race.log
[ $n = 3 ] && tail -c 700 /tmp/share-race.dump
exit 0
