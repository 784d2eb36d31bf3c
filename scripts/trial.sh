#!/bin/bash
# Each call times the next few variants of crates/protocol/src/reads/trial.rs.
turn=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((turn + 1)) > /tmp/turn
run() {
  echo "## $1 | $2"
  env $1 timeout 30 scripts/benchmark.py --riders 500000 --replicas 15 --cache-mb 1024 --warmup 2 --seconds 4 --skip-check $2 2>&1 | grep -v '^load' | tail -3 | cut -c1-560
}
far="--round-trip-ms 3 --storage-nodes 6 crowd"; deep="--storage-nodes 6 lookups-pipelined"
case $turn in
  0|3) run TRIAL_SLOW=9000000 "$far"; run A=1 "$far" ;;
  1) run TRIAL_SLOW=9000000 "$deep"; run A=1 "$deep"; run TRIAL_HOLD=400 "$deep" ;;
  2) run TRIAL_OVERLAP=800 "$deep"; run TRIAL_GATHER=300 "$deep"; run TRIAL_HOLD=400 "$deep" ;;
  4) run TRIAL_SLOW=9000000 steady; run A=1 steady; run A=1 "$deep" ;;
  5) run TRIAL_SLOW=9000000 "--round-trip-ms 3 --storage-nodes 6 steady-links"; run A=1 "--round-trip-ms 3 --storage-nodes 6 steady-links" ;;
esac
true
