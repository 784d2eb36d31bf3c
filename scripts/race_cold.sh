#!/bin/bash
# Races the switches in /tmp/cold-switches: 1 lets calls overtake, 2 gives no grace, 4 drops the sender's long rounds.
cd "$(dirname "$0")/.."
run() {
  python3 scripts/benchmark.py --binary "${BINARY:-target/release/ledgerline}" --riders 50000 --rides 600 --loaders 3 --storage-nodes 6 --load-cache-mb 1024 --cache-mb 38 \
    --keys random --lookups 50000 --settle 5 --skip-check --warmup 2 --seconds 4 "$@"
}
memory="--keep /dev/shm/cold/race --port 12000" disk="--keep /tmp/cold/race --port 12500"
mkdir -p /dev/shm/cold /tmp/cold
if [ "$1" = load ]; then run $memory & run $disk; wait; exit; fi
echo >> /tmp/cold/turns
case $(wc -l < /tmp/cold/turns) in
  1) run $memory steady@0 steady@1 steady@3;;
  2) run $disk steady@0 steady@1 steady@3;;
  3) run $memory --round-trip-ms 4 steady-wide@0 steady-wide@1 steady-wide@5;;
  4) run $disk steady@5 steady@1 steady@0;;
  5) run $memory steady@5 steady@1 steady@0;;
  6) run $memory --round-trip-ms 4 steady-wide@7 steady-wide@4 steady-wide@0;;
esac 2>&1 | grep -v '^loaded' | tail -n 3
