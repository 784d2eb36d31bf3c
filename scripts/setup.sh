#!/bin/bash
# Installs whatever is missing on Debian or Ubuntu, saying so first. Rust must already be there.
#
#   scripts/setup.sh run     what building and a SQL prompt need
#   scripts/setup.sh test    that, and what the tests need
#   scripts/setup.sh pgo     the first, and what a profile-guided build needs
#   scripts/setup.sh pooler  the first, and PgBouncer for checks/promises
set -euo pipefail

packages=(build-essential pkg-config clang libclang-dev protobuf-compiler libprotobuf-dev postgresql-client)
if [[ ${1:-run} == test ]]; then
    # PostgreSQL is the reference for answers and brings pgbench; Chromium opens the console.
    packages+=(postgresql locales etcd-server chromium curl openssl python3 python3-venv libpq5)
    # What checks/ cuts links and makes disks with.
    packages+=(nftables iproute2 e2fsprogs)
    # Stock clients, and what examples/ runs on.
    packages+=(sysbench libpostgresql-jdbc-java libhikaricp-java ruby ruby-activerecord ruby-pg haproxy)
    command -v mvn >/dev/null || packages+=(maven)
    command -v javac >/dev/null || packages+=(default-jdk-headless)
    command -v go >/dev/null || packages+=(golang-go)
    command -v npm >/dev/null || packages+=(nodejs npm)
elif [[ ${1:-run} == pgo ]]; then
    # Training runs pgbench, which Debian packs with the server.
    packages+=(postgresql python3)
elif [[ ${1:-run} == pooler ]]; then
    # The libraries' own packages have a different name in each release.
    packages+=(libc-ares-dev libevent-dev)
fi

command -v cargo >/dev/null || { echo "Rust is not installed: see https://rustup.rs" >&2; exit 1; }
if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian. Make sure that you have the equivalents of: ${packages[*]}" >&2
    exit 0
fi

as_root=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || as_root=(sudo "${as_root[@]}")
missing=()
for package in "${packages[@]}"; do
    [[ $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
done
if ((${#missing[@]})); then
    echo "Installing with apt-get: ${missing[*]}"
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}"
fi

if [[ ${1:-run} == test ]] && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
    echo "Installing with rustup: rustfmt clippy"
    rustup component add rustfmt clippy
fi

if [[ ${1:-run} == pgo ]] && ! "$(dirname "$0")/find-profdata.sh" >/dev/null; then
    llvm=llvm-$(rustc --version --verbose | sed -nE 's/^LLVM version: ([0-9]+).*/\1/p')
    "${as_root[@]}" apt-get update -qq
    if apt-cache show "$llvm" >/dev/null 2>&1; then
        echo "Installing with apt-get: $llvm"
        "${as_root[@]}" apt-get install -y -qq --no-install-recommends "$llvm"
    else
        echo "Installing with rustup: llvm-tools"
        rustup component add llvm-tools
    fi
fi

root=$(cd "$(dirname "$0")/.." && pwd)

# Unpacks the package $1, or else $2, into target/$1. Installing it would also start a server.
unpack() (
    echo "Unpacking into target/$1: $1"
    mkdir -p "$root/target/$1"
    cd "$root/target/$1"
    download() { apt-get download -qq "$1" 2>/dev/null || apt-get download -qq "${2:-$1}"; }
    download "$@" || { "${as_root[@]}" apt-get update -qq && download "$@"; }
    dpkg-deb --extract ./*.deb . && rm ./*.deb
)

if [[ ${1:-run} == test && ! -x $root/target/promtool/usr/bin/promtool ]] && ! command -v promtool >/dev/null; then
    unpack promtool prometheus
fi

if [[ ${1:-run} == pooler && ! -x $root/target/pgbouncer/usr/sbin/pgbouncer ]]; then
    unpack pgbouncer
fi

# An S3 server for the tests of backups, which Debian does not have.
if [[ ${1:-run} == test && ! -x $root/target/s3/versitygw ]]; then
    echo "Building with go, into target/s3: versitygw"
    GOBIN=$root/target/s3 go install github.com/versity/versitygw/cmd/versitygw@v1.8.0
fi

# Debian's is too old to have the collectors that today's dashboards rely on, and starts a service.
if [[ ${1:-run} == test && ! -x $root/target/exporter/postgres_exporter ]]; then
    echo "Building with go, into target/exporter: postgres_exporter"
    GOBIN=$root/target/exporter go install github.com/prometheus-community/postgres_exporter/cmd/postgres_exporter@v0.19.0
fi

# Django, SQLAlchemy, Alembic and psycopg, at versions that Debian's own are too old for, and ruff and mypy.
wanted=$root/crates/ledgerline/tests/tools/requirements.txt
if [[ ${1:-run} == test ]] && ! cmp -s "$wanted" "$root/target/python/requirements.txt"; then
    echo "Installing with pip, into target/python: $(paste -sd' ' "$wanted")"
    [[ -x $root/target/python/bin/pip ]] || python3 -m venv "$root/target/python"
    "$root/target/python/bin/pip" install --quiet --requirement "$wanted"
    cp "$wanted" "$root/target/python/requirements.txt"
fi

for tool in liquibase debezium; do
    wanted=$root/crates/ledgerline/tests/tools/$tool.pom.xml
    if [[ ${1:-run} == test ]] && ! cmp -s "$wanted" "$root/target/$tool/pom.xml"; then
        echo "Fetching with Maven, into target/$tool"
        rm -rf "$root/target/$tool"
        mvn --quiet --batch-mode --file "$wanted" dependency:copy-dependencies -DoutputDirectory="$root/target/$tool"
        cp "$wanted" "$root/target/$tool/pom.xml"
    fi
done

if [[ ${1:-run} == test ]]; then
    examples=$root/examples
    if [[ ! -d $examples/node-postgres/node_modules ]]; then
        echo "Installing with npm: pg"
        npm install --silent --no-package-lock --prefix "$examples/node-postgres"
    fi
    (cd "$examples/pgx" && go mod download)
fi
