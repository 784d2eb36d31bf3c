#!/bin/bash
# Builds target/pgo/ledgerline with profile-guided optimisation. It takes twice as long as a release
# build, and the result needs less CPU (journal/profile-guided-builds.md). `make build-pgo` runs it.
#
# Training runs a small cluster on the ports from PORT up. Its profile is left in
# target/pgo/merged.profdata. Name that in PROFILE to build the same source again without training.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
out=$PWD/target/pgo
binary=$out/$host/release/ledgerline
cluster=$(mktemp -d)
trap '"$binary" down --dir "$cluster" >/dev/null 2>&1 || true; rm -rf "$cluster"' EXIT

# Naming the target keeps the flags away from build scripts and macros.
build() {
    RUSTFLAGS=$1 cargo build --release --locked -p ledgerline --target "$host" --target-dir "$out"
}

# The load is varied because a branch that it never takes is optimised for size. workloads/tpcc and
# sysbench are left out on purpose, so that they can show what the profile does for work that it has
# not seen.
train() {
    "$binary" up --dir "$cluster" --port "${PORT:-5640}" --storage-nodes 6 --replicas 1 \
        --cache-mb 64 --detach
    local bench=("$binary" bench --dir "$cluster" --quiet)
    # With its history the ledger outgrows the cache. Each run's checks are joins and aggregates.
    "${bench[@]}" --riders 50000 --rides 40 --seconds 10 --rate 6000 --lookup-rate 4000 --check ledger
    "${bench[@]}" --seconds 5 --rate 500 --clients 16 --statements
    "${bench[@]}" --seconds 5 --rate 1500 --clients 100 --statements --commutative --delay-us 1000

    local dsn
    dsn=$("$binary" status --dir "$cluster" --json |
        python3 -c 'import json, sys; print(json.load(sys.stdin)["dsn"])')
    pgbench --initialize --quiet --scale 4 "$dsn"
    pgbench --no-vacuum --client 4 --time 3 "$dsn"
    psql --quiet --no-psqlrc --set ON_ERROR_STOP=1 --file workloads/assorted/schema.sql "$dsn"
    for script in wallet history legs orm refunds serializable; do
        pgbench --no-vacuum --protocol prepared --client 8 --time 2 --max-tries 100 \
            --file "workloads/assorted/$script.pgbench" "$dsn"
    done
    pgbench --no-vacuum --transactions 5 --file workloads/assorted/batch.pgbench "$dsn"
    # Each process writes its counts as it ends.
    "$binary" down --dir "$cluster"
}

if [[ -z ${PROFILE:-} ]]; then
    profdata=$(scripts/find-profdata.sh) || { echo "Run: scripts/setup.sh pgo" >&2; exit 1; }
    PROFILE=$out/merged.profdata
    rm -rf "$out/counts"
    # Some builds of llvm-profdata cannot read compressed names.
    build "-Cprofile-generate=$out/counts -Cllvm-args=-enable-name-compression=false"
    train
    # Functions that never ran are left out, so that they count as unknown and not as cold.
    "$profdata" merge --sparse --output "$PROFILE" "$out/counts"
fi
# Only code that is known to be cold is optimised for size.
build "-Cprofile-use=$(realpath "$PROFILE") -Cllvm-args=-pgso-cold-code-only"
cp "$binary" "$out/ledgerline"
echo "Built $out/ledgerline"
