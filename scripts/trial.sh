#!/bin/bash
# Each call times the next few variants of crates/protocol/src/reads/trial.rs.
turn=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((turn + 1)) > /tmp/turn
run() {
  echo "## $1 | $2"
  env $1 timeout 30 scripts/benchmark.py --binary target/quick/ledgerline --riders 500000 --replicas 15 --cache-mb 1024 --warmup 2 --seconds 4 --skip-check $2 2>&1 | grep -v '^load' | tail -3 | cut -c1-800
}
far="--round-trip-ms 3 --storage-nodes 6 crowd"; deep="--storage-nodes 6 lookups-pipelined"
case $turn in
  0|3) run TRIAL_SLOW=9000000 "$far"; run A=1 "$far" ;;
  1) run A=1 "$deep"; run TRIAL_HOLD=400 "$deep" ;;
  2) run TRIAL_OVERLAP=800 "$deep"; run TRIAL_SLOW=9000000 "$deep" ;;
  4) run A=1 "--storage-nodes 6 steady" ;;
  5) run TRIAL_SLOW=9000000 "--storage-nodes 6 steady" ;;
esac
true
