#!/bin/bash
# The peer that Ledgerline is measured against: PostgreSQL with five standbys, acknowledging a
# commit once it is flushed on the primary and on any three of them. That is also 4 of 6 copies.
#
#   scripts/peer.sh up DIR [PORT]    creates or restarts it on PORT..PORT+5, and prints its DSN
#   scripts/peer.sh down DIR
#
# CACHE_MB sets the primary's shared_buffers (default 8192), and STANDBY_CACHE_MB each standby's
# (default a quarter of that). They take effect whenever the servers start.
# PG_BIN names the folder of PostgreSQL's programs (default: Debian's newest).
set -euo pipefail

[[ $# -ge 2 && $1 =~ ^(up|down)$ ]] || { sed -n '2,10s/^# \?//p' "$0" >&2; exit 2; }
dir=$(realpath -m "$2") port=${3:-5500} cache=${CACHE_MB:-8192}
standby_cache=${STANDBY_CACHE_MB:-$((cache / 4))}
bin=${PG_BIN:-$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1)}
[[ -x $bin/initdb ]] || { echo "PostgreSQL is not installed: run scripts/setup.sh test" >&2; exit 1; }

# PostgreSQL refuses to run as root.
pg() { if ((EUID == 0)); then (cd / && runuser -u postgres -- "$bin/$1" "${@:2}"); else "$bin/$1" "${@:2}"; fi; }
start() { pg pg_ctl -D "$1" status >/dev/null || pg pg_ctl -D "$1" -l "$1.log" -o "-c shared_buffers=$2MB" -s -w -t 600 start; }

if [[ $1 == down ]]; then
    for node in "$dir"/primary "$dir"/standby?; do
        if [[ -f $node/postmaster.pid ]]; then pg pg_ctl -D "$node" -s -m fast -t 600 stop || true; fi
    done
    exit
fi

if [[ ! -d $dir/primary ]]; then
    mkdir -p "$dir"
    (umask 077 && od -An -tx8 -N16 /dev/urandom | tr -d ' ' >"$dir/password")
    if ((EUID == 0)); then chown -R postgres "$dir"; fi
    pg initdb -D "$dir/primary" -U farepath -A scram-sha-256 --pwfile "$dir/password" -E UTF8 --locale C >/dev/null
    cat >>"$dir/primary/postgresql.conf" <<CONF
port = $port
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1100
synchronous_standby_names = 'ANY 3 (*)'
synchronous_commit = on
# Everything below favours PostgreSQL without giving up durability: the data stays in memory, and
# checkpoints, with the full-page images that follow them, stay out of a run.
work_mem = 256MB
maintenance_work_mem = 1GB
wal_buffers = 64MB
max_wal_size = 16GB
wal_keep_size = 2GB
checkpoint_timeout = 1h
random_page_cost = 1.1
jit = off
hot_standby_feedback = on
CONF
fi
export PGPASSWORD PGUSER=farepath PGHOST=127.0.0.1
PGPASSWORD=$(<"$dir/password")
start "$dir/primary" "$cache"
port=$(sed -n 4p "$dir/primary/postmaster.pid")

hosts=127.0.0.1:$port
for n in 1 2 3 4 5; do
    standby=$dir/standby$n
    if [[ ! -d $standby ]]; then
        pg pg_basebackup -p "$port" -D "$standby" -R -c fast
        printf 'port = %s\n' $((port + n)) >>"$standby/postgresql.conf"
    fi
    start "$standby" "$standby_cache"
    hosts+=,127.0.0.1:$((port + n))
done
until [[ $(pg psql -XAt -p "$port" postgres -c "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") == 5 ]]; do
    sleep 0.2
done
echo "postgresql://farepath:$PGPASSWORD@$hosts/postgres?target_session_attrs=read-write"
