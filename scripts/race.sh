#!/bin/bash
# Each call runs the next of three loads. The second needs a build that has the switches.
n=$(( $(cat .turn 2>/dev/null || echo 0) + 1 )); echo $n > .turn
rm -f /tmp/race.log /tmp/race.conf
if [ $n = 2 ] && [ -e crates/engine/src/commit/race.rs ]; then
    (while :; do for it in "7 0" "11 0" "7 4000" "15 0" "5 0"; do echo $it > /tmp/race.conf; sleep 1.03; done; done) & turns=$!
    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --seconds 22 --skip-check --stages pipelined-deep | cut -c1-200 | grep -v "^load\|storage_\|reply\|page_"
    kill $turns
    echo "threads pace: k/s rounds shares; ns: plan ship rest slowest all"
    awk '$3 > 200 { k = $1 " " $2; n[k]++; for (i = 3; i <= 10; i++) s[k, i] += $i }
         END { for (k in n) { printf "%s (%d):", k, n[k]; for (i = 3; i <= 10; i++) printf " %d", s[k, i] / n[k]; print "" } }' /tmp/race.log
elif [ $n = 2 ]; then
    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --seconds 8 --skip-check pipelined-deep | cut -c1-120 & load=$!
    until writer=$(pgrep -f "ledgerline node db-1") && pgrep -f "ledgerline bench.*start-at" >/dev/null; do sleep 0.2; done; sleep 9
    perf record -o /tmp/p.data -F 400 --call-graph dwarf,4096 -t $(ps -T -p ${writer%%$'\n'*} | awk '/appl/ { printf "%s%s", c, $2; c = "," }') -- sleep 3 >/dev/null 2>&1
    wait $load
    timeout 25 perf script -i /tmp/p.data -F ip,sym --no-inline 2>/dev/null | sed -E 's/^\s*[0-9a-f]+ //; s/::\{\{closure\}\}//g; s/.*:://' |
        awk -v RS= -F'\n' '{ all++ } $1 ~ /memmove|memcpy/ { n[$2 " < " $3 " < " $4]++ } END { for (k in n) printf "%.1f%% %s\n", 100 * n[k] / all, k }' | sort -rn | head -14
elif [ $n = 1 ]; then
    scripts/benchmark.py --riders 200000 --storage-nodes 18 --round-trip-ms 2 --seconds 8 --skip-check --stages open-pipelined@60000 open-pipelined@150000 | cut -c1-160 | grep -v "^load\|reply\|page_\|execu"
else
    MIMALLOC_ALLOW_THP=0 TMPDIR=/dev/shm timeout 100 scripts/benchmark.py --riders 200000 --storage-nodes 474 --replicas 0 --seconds 10 --skip-check --stages \
        --up "--stripe-groups 400 --journal-mb 16 --storage-cache-mb 8" open-pipelined@60000 | cut -c1-300
fi
