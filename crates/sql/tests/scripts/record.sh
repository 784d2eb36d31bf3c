#!/bin/bash
# Writes each script's expected output from the PostgreSQL 15 that the PG* variables name.
set -euo pipefail
cd "$(dirname "$0")"
for script in *.sql; do
    psql -Xq -c 'DROP DATABASE IF EXISTS scripts' -c 'DROP ROLE IF EXISTS guest' -c 'CREATE DATABASE scripts'
    PGTZ=UTC psql -XAat --set=VERBOSITY=sqlstate scripts <"$script" >"${script%.sql}.out" 2>&1
    sed -i 's/with PID [0-9]*\.$/with PID N./' "${script%.sql}.out"
done
