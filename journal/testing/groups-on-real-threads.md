# A try of groups that commit side by side, on real threads

A model that had not written [the change](../groups-side-by-side.md) read it for races, and then ran [`checks/groups/rivals.py`](../../checks/groups/rivals.py) against a release build of a27c1b8e.
The machine had 32 cores and a load of about 80. Reading found [W9520](../bugs/W9520-a-reservation-did-not-outwait-the-instant.md) and [W9521](../bugs/W9521-a-read-only-group-moved-its-snapshot.md).
**No run found anything.**

| Run, of 8 to 35 s | Payments |
|---|---|
| Every kind of rival: row locks in four modes, three isolation levels, large updates and deletes, cascades, upserts | 45,000 |
| The same with 12 threads, pipelines of 200 and a change stream | 213,000 |
| The same with spilled transactions, a change stream and three failovers | 83,000 |
| Index builds, added and dropped columns, `ALTER SEQUENCE` and `REVOKE`, with a change stream | 111,000 |
| Running balances and ids on 300 accounts, with a change stream | 112,000 |
| Running balances against `FOR UPDATE` and spilled updates | 63,000 |
| Each key from two connections, on 500,000 old payments and a cache of 8 MB | 138,000 |
| Cold accounts too, a cache of 4 MB, spills and two failovers | 99,000 |
| Parents deleted while 129,000 children were inserted, and counters swept under 194,000 upserts | |

Ten routines were made to trouble a forecast: overflows, checks, `NaN` and nulls, no primary key, a drawn primary key, sequences that cycle or run out, upserts and the clock.
Every balance chained in the order of its ids, and no sequence had a gap. Calls on a sequence that has run out get the right error, but the view says that their rows "took too many fetches".

[W9850](../bugs/W9850-a-grouped-call-keeps-a-revoked-right.md) is fixed. Its script showed 160 wrong calls on 8beeb251 and none of 14,080 here. So it was with a revoked membership,
a revoked `EXECUTE` and a replaced function: 54 to 81 before, and none after.

## Planted bugs
They were put behind a variable in one unoptimised build. For those marked, each instant was stretched to 1.5 ms. That alone broke nothing, in four runs.

| Bug | What `rivals.py` found |
|---|---|
| A row lock does not outwait the instant (stretched) | Rows changed under their locks, and lost updates |
| A run does not outwait it (stretched) | **Nothing.** The row locks before a run have just waited, which leaves a microsecond. `a_run_outwaits_the_instant` was written for it |
| A group does not look for runs (stretched) | Lost updates, and an index entry without a row |
| A group does not look for spilled locks (stretched) | Rows changed under their locks |
| A guessed id is trusted | Repeated ids |
| Ids are drawn before their locks are taken (stretched) | Ids out of order. It took the role `fence`, which locks a row and draws without writing to it |
| A cold row does not take a later commit's value | Double charges |

## Not tried
Python's clients reach under 20,000 calls a second, far below the peak. No run lasted over 35 s, cut the network, lost a storage node or went through a gateway. The cluster runs were not repeated at these sizes after the two fixes.
