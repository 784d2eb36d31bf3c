#!/bin/bash
n=$(( $(cat /tmp/labn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/labn
B="scripts/benchmark.py --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 --skip-check --warmup 1"
short() { sed -E 's/ +/ /g' | grep -v ^load | cut -c1-130; }
case $n in
1) $B --timeline 2 --seconds 40 pipelined-deeper 2>&1 | short;;
2) TMPDIR=/dev/shm $B --timeline 2 --seconds 40 pipelined-deeper 2>&1 | short;;
3) $B --timeline 1 --seconds 28 open-pipelined@500000 2>&1 | short;;
4) $B --timeline 2 --seconds 18 pipelined-deeper open@200000 2>&1 | short;;
5) (sleep 30; perf record -a -F 499 -o /tmp/p -- sleep 5) >/dev/null 2>&1 &
   $B --seconds 30 pipelined-deeper 2>&1 | short; wait
   perf report -i /tmp/p --sort comm --stdio 2>/dev/null | grep % | head -16 | short
   perf report -i /tmp/p --sort comm,sym --stdio 2>/dev/null | grep % | head -24 | sed -E 's/ledgerline_//g; s/ +/ /g' | cut -c1-64;;
6) grep -E ' / |/tmp' /proc/mounts; uname -r; cat /sys/kernel/mm/transparent_hugepage/{enabled,defrag} /sys/block/vda/queue/{scheduler,write_cache,nr_requests,max_sectors_kb,wbt_lat_usec}; ls /sys/block/vda/mq; ls /proc/fs/jbd2
   for i in 1 2 3 4; do dd if=/dev/zero of=/tmp/dd$i bs=4M count=1000 oflag=direct conv=fsync 2>&1 | tail -1; done
   dd if=/dev/zero of=/tmp/dd1 bs=4M count=1000 oflag=direct conv=fsync,notrunc 2>&1 | tail -1
   for i in 1 2 3 4 5 6; do timeout -s INT 10 dd if=/dev/zero of=/tmp/dd1 seek=$((i*2000)) bs=256k count=2000 oflag=direct,dsync conv=notrunc 2>&1 | tail -1 & done; wait;;
esac
