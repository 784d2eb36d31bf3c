#!/bin/bash
n=$(( $(cat /tmp/labn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/labn
case $n in
1) python3 scripts/lab_disk.py 4096,0,26;;
2) python3 scripts/lab_disk.py 256,1,8 1024,1,6;;
3) python3 scripts/lab_disk.py 16,0,16;;
4) python3 scripts/lab_disk.py 16,1,10 64,1,4;;
5) python3 scripts/lab_disk.py 256,0,4 256,1,4 1024,1,4 4096,1,4;;
6) cat /sys/block/vda/queue/max_segments;;
esac
