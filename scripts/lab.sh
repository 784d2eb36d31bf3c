#!/bin/bash
n=$(( $(cat /tmp/labn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/labn
B="scripts/benchmark.py --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 --skip-check --warmup 1"
R="scripts/benchmark.py --riders 40000 --rides 600 --loaders 3 --storage-nodes 6 --load-cache-mb 2048 --cache-mb 30 --keys random --lookups 50000 --keep /tmp/aged --settle 2 --warmup 3 --seconds 4 --skip-check"
short() { sed -E 's/ +/ /g' | grep -v ^load | cut -c1-${1:-130}; }
probes() { grep -oE '^steady[^;]*|[0-9]+% hedged|[0-9.]+ probes each[^;]*|[0-9]+ pages/s' | tr '\n' ' '; }
case $n in
1) $B --timeline 4 --seconds 65 pipelined-deeper 2>&1 | short 420;;
2) TMPDIR=/dev/shm $B --timeline 3 --seconds 30 open-pipelined@500000 2>&1 | short;;
3) TMPDIR=/dev/shm $B --timeline 3 --seconds 30 open@300000 2>&1 | short;;
4) $R steady steady steady 2>&1 | probes;;
5) $R steady steady 2>&1 | probes;;
esac
