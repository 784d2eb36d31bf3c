# W12300: a repeatable sample gave a key away

Found by a model that tested the guards.

## How it showed
A role with no right to a table's primary key sampled the table with thirty seeds, did the same to a table of guesses, and was left with the key.

## Cause
A row is sampled by a hash of its key and the client's seed, and no right to the key was asked for.

## Fix
`REPEATABLE` gets `0A000` unless the role may read the key, or every column of a partitioned table. Without it the seed now comes from the system's entropy, and not from `random()`.
Mixing in a secret was dropped: the plan would have had to carry it past `EXPLAIN`, and past a client that calls the hash function itself.

## Test
`crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.
