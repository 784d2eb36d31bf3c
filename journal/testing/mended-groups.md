# The fixes of grouped calls

A model that had not written the code tried 67cc0b9a on real processes, with four cores of a busy machine. It found [W13600](../bugs/W13600-a-grouped-write-locked-its-source-ahead.md), [W13601](../bugs/W13601-ids-under-a-freed-key-were-out-of-order.md), [W13602](../bugs/W13602-a-repaired-update-copied-a-later-time.md), [W13603](../bugs/W13603-other-calls-used-up-a-timeout.md).

## What held
- **The bugs' own scripts:** all 19 are ok (K233, W11000-W11007, W11809, W12000-W12002, W12309, W12310, W13003-W13006). W12001, W11005, W11007 and W13004-W13006 ran twice, and W12001 made 10.9 million reads.
- **Readers, writers and draws in other places:** 1,035 statements crossed 17 expressions with defaults, triggers, `RETURNING`, upserts, joins, loops and nested routines, and 32 checks of domains with 7 places.
  291 were grouped. 16 differed from `off`, all of them W13600. A quarter of the same list finds W11000, W11003 and W11004 on 0.3.0.
- **Ids under locks:** 8 other forms, each beside grouped and ordinary rivals, kept the order of commits in about 80,000 ids.
- **Key updates:** 2,016 schedules under an older `REPEATABLE READ` were equal with `always`, `off` and PostgreSQL 15. **Table locks:** 208 pairs of a lock and a call blocked alike.
- **Settings:** 1,440 steps of `SET`, `LOCAL`, rollbacks, `RESET`, `DISCARD`, functions' clauses and roles' defaults made no difference. `LEDGERLINE_GROUP_CALLS=" OFF\r"` starts, and `SET … always` then works.
- **The new assertions:** none fired, and no answer was torn, in 1.04 million calls on caches of 16 and 128 MB, one run with `always` on a replica too. Beside them ran `TRUNCATE`, `DROP`, rewrites, builds of indexes, sweeps, long rows, increments and three switchovers.
  34 slots and 34 concurrent indexes that were made under grouped inserts were whole.
- **Cancels, terminations and timeouts:** 129,354 acknowledged calls were all there, and none of 4,008 denied ones.
- **Full disks:** 13 kinds of statement got the same answers on both paths. **K233:** 11 other loops all ended at a switchover.
- **The main job:** `bench` with 700 plain clients, with 16 x 32 pipelined on random and UUID keys through a kill of the writer, and with 700 plain on random keys through a switchover. The ledger agreed each time (591,770 payments),
  97 to 99.9% of the calls were grouped, on the new writers too, and none left. Farepath's pgbench files with 600 clients passed `check.sql` and `verify` through a kill, with 88% grouped before one and 95% after.

## Leads
- Speed: a few clients that pipeline calls of 5 to 25 ms cut their lane's short calls to 1/25 or 1/45 of their rate with groups off, with waits of 0.3 to 2.6 s. The rest for a statement needs 32 bad groups, which at that pace takes many seconds.
- By the code, W13601 also holds for `clock_timestamp()` under such a key.
- An `Execute` with a limit on rows, of a query with `FOR UPDATE`, is not known to `confirm_locks_were_due`. Not tried.
- Not tried: a rolling upgrade from 0.3.0 (these commits change no format or protocol), slow storage under timeouts, standby regions, and the gateway.
