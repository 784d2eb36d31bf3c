# N143: a stream of DDL held up other sessions on a loaded machine (partly mended)

Found by `audit::one_client_cannot_stop_the_others`, which failed by chance, and listed by a model that read the project's records.

## How it showed
At a load over 100, a call waited 8.5 s beside a neighbour, against a limit of 5 s. On a starved machine it repeats with the neighbour
`temporary-objects`, whose 50 sessions make and drop tables. In those runs no other neighbour held a call for 3 s. Calls on the writer slowed, and those on
replicas did not.

## Cause
- **Sessions could starve for the catalog.** Each commit of DDL makes a version that every session needs. One session at a time could load, and when it was
  done all the waiters raced again. One that was slow to run lost race after race. If its version had meanwhile left the four that are kept, it read
  the whole catalog while everyone else waited.
- **DDL ran on the event loops of short statements.** Each is over too soon to be moved to the slow pool for its length, but together they filled a loop that had
  a small share of a core. A transaction that holds a row waits there at each of its statements, and those behind it add such waits up.

## Fix
Each version has a load of its own, whose waiters keep its result. It starts from an earlier version, so that only the changes are read. Loads of the
whole catalog still take turns, now in order. That alone gained little, so DDL also moves to the slow pool before it begins.

Audits without and with both changes ran at the same time, pinned to the same cores of a 32-core machine at a load of 100 to 270. The table has the longest call
of each round of that neighbour, in seconds.

| Cores | Build | Round 1 | Round 2 | Round 3 |
|---|---|---|---|---|
| 4 | Before | 13.9 | 4.3 | 10.4 |
| 4 | After | 3.2 | 2.7 | 9.5 |
| 2 | Before | 14.7 | 14.2 | 14.1 |
| 2 | After | 3.2 | 3.2 | 8.2 |

In the third round the whole machine stalled: calls took 6 to 9 s after the neighbour had left, too. The test's limit is unchanged, so such a
stall still fails it. [W180](W180-commit-waited-behind-a-crowd.md) needs a crowd that does not yield, which this test has not, and stays open.

The test itself ran beside that third round, and failed with a wait of 8.2 s. The held calls that were looked at came early in `large-insert`,
at about the time of the stall. That `large-insert` has a share in them has not been ruled out.
A second run, at a load of about 150, passed with a longest call of 0.6 s.

The task that drops ended sessions' temporary objects ran in an event loop's reactor, where the watchdog cannot see it, and held up all of that loop's sessions. It now runs in the slow pool.
That was found by reading. Whether it had a share in the audit's failures is not known.

## Cost
A request with DDL changes threads twice, and shares the slow pool with long statements. Several versions of the catalog may be read at once.

## Test
In `crates/server/tests/server/catalog_loads.rs`: `a_session_that_is_slow_to_run_again_gets_the_catalog_that_it_waited_for` and
`ddl_leaves_the_event_loop_of_short_statements_before_it_begins`, and the test after it.
