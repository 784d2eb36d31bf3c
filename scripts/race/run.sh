#!/bin/bash
# Races the applier's changes. A switch's bit turns its change off.
export SWITCHES=$PWD/switches
B=${B:-target/release/ledgerline}; D=$PWD/target/race
E=$(ls target/release/deps/transfers-* | grep -v '\.' | head -1)
engine() { echo $1 > $SWITCHES; echo -n "E$1 "; timeout 40 $E 10000000 500 16 | tail -1 | awk '{print $1,$5,$11,$15,$29}'; }
[ -n "$E" ] && engine 0
[ -x $B ] || exit 0
[ -n "$E" ] && for k in 1 2 4; do engine $k; done
small() { echo $1 > $SWITCHES$1; SWITCHES=$SWITCHES$1 timeout 40 $E 300000 50 4 $2 0 | tail -1 | awk -v t="S$1/$2" '{print t,$1,$23,$29}'; }
for k in 0 32; do for mb in 16 40; do small $k $mb & done; done; wait
rm -rf $D; $B up --detach --dir $D --port 21800 --cache-mb 8192 >/dev/null 2>&1
trap "$B down --dir $D >/dev/null; rm -rf $D $SWITCHES" EXIT
read DSN PID URL < <($B status --json --dir $D | python3 -c 'import json,sys; s=json.load(sys.stdin); w=[n for n in s["nodes"] if n["role"]=="writer"][0]; print(s["dsn"].replace(" ","~"),w["pid"],w["http"])')
export LEDGERLINE_DSN="${DSN//\~/ }"
$B bench --riders ${RIDERS:-20000000} -T 3 -c 500 -p 16 >/dev/null 2>&1
turn() {
    echo $2 > $SWITCHES; echo -n "$1$2 "; shift 2
    $B bench -T 3 --warmup 1 -c 500 -p 16 "$@" > $D/out 2>&1 &
    sleep 2.2; python3 scripts/race/threads.py $PID $URL 1.5; wait
    awk '/overall/{print $2,$3,$4} /ledger/&&!/agrees/' $D/out
}
for k in ${FLAT:-31 0 4 8 16 0 31}; do turn F $k; done
for k in ${PACED-31 0 8 16}; do turn R $k -R 250000; done
