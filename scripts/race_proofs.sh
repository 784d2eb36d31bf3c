#!/bin/bash
# Loads four aged ledgers, or with no argument runs the next of six heats.
common="--binary $BINARY --riders 20000 --rides 600 --storage-nodes 6 --load-cache-mb 2048 --settle 8 --cache-mb 15 --skip-check"
ledger() {
    case $1 in
        random) echo --keys random --replicas 4 --port 13000 ;; servers) echo --keys servers --port 13100 ;;
        rising) echo --port 13200 ;; uuid) echo --uuid-keys --cache-mb 27 --port 13300 ;;
    esac
    echo --keep "/var/tmp/$1"
}
if [ "$1" = load ]; then
    for name in random servers rising uuid; do scripts/benchmark.py $common $(ledger $name) & done
    wait
    exit
fi
race() { RACE=$2 timeout 70 python3 scripts/race_proofs.py $common $(ledger "$1") --lookups 50000 --seconds 6 "${@:3}" 2>&1 | cut -c1-640; }
report() { perf report -i /tmp/race.perf --sort "$1" --stdio 2>/dev/null | grep -v '^#' | head -"$2" | sed -E 's/ledgerline_//g; s/\[.\]//; s/::\{\{closure\}\}//g; s/ +/ /g; s/%//; s/ [^ ]*::([^ :]+::[^ :]+) ?$/ \1/' | cut -c1-42 | tr -d '\n'; echo; }
echo >>/tmp/heat
case $(wc -l </tmp/heat) in
    1) race random "f f o" steady steady steady ;;
    2) race random "f fp" steady open-pipelined@150000 | tail -1; report comm 6; report sym 40 ;;
    3) race servers "fw f -" steady steady steady ;;
    4) race rising "fw f -" steady steady steady ;;
    5) race uuid "f f o" steady steady steady ;;
    6) race random "f fq oql" --round-trip-ms 2 --lookups 30000 steady steady steady ;;
esac
