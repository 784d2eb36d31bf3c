"""Moves a cent for each transfer id on standard input, exactly once. See ../README.md."""

import os
import sys
import time

import psycopg

RETRYABLE = ("08", "40", "53", "57", "25006", "58030")


def transfer(connection, transfer_id):
    with connection.transaction():
        claim = "INSERT INTO transfers VALUES (%s) ON CONFLICT DO NOTHING"
        if connection.execute(claim, [transfer_id]).rowcount == 1:
            move = "UPDATE wallets SET cents = cents + %s WHERE id = %s"
            connection.execute(move, [-1, 1])
            connection.execute(move, [1, 2])


def is_retryable(error):
    if error.sqlstate is None:
        return isinstance(error, psycopg.OperationalError)
    return error.sqlstate.startswith(RETRYABLE)


connection = None
for line in sys.stdin:
    while True:
        try:
            connection = connection or psycopg.connect(os.environ["LEDGERLINE_DSN"], connect_timeout=2)
            transfer(connection, int(line))
            break
        except psycopg.Error as error:
            if not is_retryable(error):
                raise
            print("retrying:", error, file=sys.stderr)
            if connection:
                connection.close()
            connection = None
            time.sleep(0.1)
    print(int(line), flush=True)
