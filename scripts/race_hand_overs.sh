#!/bin/bash
# Races a watchdog that takes a loop after 2 ms against one that waits 50 ms, in turns on one cluster.
L=target/release/ledgerline; D=/tmp/race; [ -x $L ] || exit 0
$L up --dir $D --storage-nodes 6 --cache-mb 8192 --detach >/dev/null; $L bench --dir $D --riders 4000000 -T 0 -q >/dev/null
pid=$($L status --dir $D --json | python3 -c 'import json,sys; print([n["pid"] for n in json.load(sys.stdin)["nodes"] if n["role"]=="writer"][0])')
turns() {
    echo "$*"
    for ticks in 25 1 1 25; do
        echo $ticks > /tmp/hand-over-ticks
        echo " $ticks:" $($L bench --dir $D -q -T 3 --warmup 1 --check payments "$@" | awk '/overall/{print $2, $3, $4} /^ledger/{print $2}') threads $(grep -lx sql /proc/$pid/task/*/comm | wc -l)
    done
}
turns -R 250000 -c 500 -p 16
turns -R 140000 -c 3000
for other in $D/run/*.pid; do taskset -apc 7-31 "$(grep -om1 '^[0-9]*' "$other")" >/dev/null; done
taskset -apc 0-6 $pid >/dev/null; taskset -pc 7-31 $$ >/dev/null
turns -R 90000 -c 250 -p 16
turns -R 60000 -c 2000
$L down --dir $D >/dev/null; rm -rf $D
