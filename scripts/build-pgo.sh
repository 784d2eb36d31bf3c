#!/bin/bash
# Builds target/pgo/ledgerline with profile-guided optimisation. It takes twice as long as a release
# build, and the result needs less CPU (journal/cpu-per-payment.md).
#
# It needs pgbench, and the llvm-profdata of rustc's own LLVM version: `rustup component add
# llvm-tools`, or name one in PROFDATA. Training runs a small cluster on the ports from PORT up.
set -euo pipefail
cd "$(dirname "$0")/.."

host=$(rustc --print host-tuple)
profdata=${PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
if [[ ! -x $profdata ]]; then
    echo "There is no $profdata. Run: rustup component add llvm-tools" >&2
    exit 1
fi

out=$PWD/target/pgo
binary=$out/$host/release/ledgerline
cluster=$(mktemp -d)
trap '"$binary" down --dir "$cluster" >/dev/null 2>&1 || true; rm -rf "$cluster"' EXIT

# Naming the target keeps the flags away from build scripts and macros.
build() {
    RUSTFLAGS=$1 cargo build --release --locked -p ledgerline --target "$host" --target-dir "$out"
}

# The load is varied because code that it never reaches is optimised for size. Only the nodes'
# counts are kept, and not the load generator's.
train() {
    "$binary" up --dir "$cluster" --port "${PORT:-5640}" --storage-nodes 6 --replicas 1 \
        --cache-mb 64 --detach
    local bench=(env LLVM_PROFILE_FILE=/dev/null "$binary" bench --dir "$cluster" --quiet)
    "${bench[@]}" --riders 1000000 --seconds 10 --rate 6000 --lookup-rate 4000
    "${bench[@]}" --seconds 5 --rate 500 --clients 16 --statements

    local dsn
    dsn=$("$binary" status --dir "$cluster" --json |
        python3 -c 'import json, sys; print(json.load(sys.stdin)["dsn"])')
    pgbench --initialize --quiet --scale 4 "$dsn"
    pgbench --no-vacuum --client 4 --time 5 "$dsn"
    # Each process writes its counts as it ends.
    "$binary" down --dir "$cluster"
}

rm -rf "$out/counts"
# Some builds of llvm-profdata cannot read compressed names.
build "-Cprofile-generate=$out/counts -Cllvm-args=-enable-name-compression=false"
train
"$profdata" merge --output "$out/merged.profdata" "$out/counts"
build "-Cprofile-use=$out/merged.profdata"
cp "$binary" "$out/ledgerline"
echo "Built $out/ledgerline"
