#!/bin/bash
n=$(( $(cat /tmp/labn 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/labn
case $n in
1) python3 scripts/lab_layers.py 36 550 cut;;
2) python3 scripts/lab_layers.py 36 550 keep;;
3) python3 scripts/lab_layers.py 20 5000 keep;;
4) python3 scripts/lab_layers.py 36 550 reuse;;
5) python3 scripts/lab_layers.py 20 5000 cut;;
esac
