#!/bin/bash
# Each call runs the next of the given parts of the race.
[ -x target/release/ledgerline ] || exit 0
n=$(($(cat part 2>/dev/null || echo 0) + 1)); echo $n > part
timeout -s INT 150 python3 -u scripts/race/rig.py ${!n} 2>&1
python3 scripts/race/rig.py down
