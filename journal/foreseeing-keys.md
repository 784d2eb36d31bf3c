# Other schemas beyond memory: cold keys side by side

**Decision.** A client that has been waiting for storage tells the engine which keys its statement wants next, and their
reads and probes go out together. A probe may so be made before its key is locked (rule R14), and also answers a look-up
that usually finds nothing.

## The problem
Everything for data beyond memory had been tuned on Farepath's ledger, its own loader and one routine. So we wrote five other
schemas (`workloads/aged`), loaded them by plain SQL, and counted what stock pgbench's transactions cost. These are at 43b1169, with 2 or 4 million
rows, caches of 16 or 24 MB and 16 clients. The machine had three times as much work as cores, so only the counts mean much.

| Script | Misses | Probes | What was wrong |
|---|---|---|---|
| `orders-place`: a serial key, a foreign key, two indexes | 0.02 | 0 | Nothing. |
| `balances-transfer`, `balances-upsert`, `orders-ship`: changes of cold rows | 1.3, 0.1, 0.7 | 0 | Nothing: the old value has to be read. |
| `orders-list`, `charges-fetch`: twenty rows by an index, or by a list of keys | 16, 19 | 0 | Each read waited for the one before. |
| `charges-insert`, `charges-batch`: two random keys in a row, for 1 and 50 rows | 0.05, 1.8 | 1.4, 95 | So did each probe. |
| `charges-check`: a look-up of the key, and then its insert | 0.68 | 0.93 | The look-up read the leaf that the insert would only have probed. |
| `events-insert`: `(tenant, number)` under an index that was built afterwards | 0.58 | 0 | `CREATE UNIQUE INDEX` wrote summaries that could prove no key new. |
| `documents-insert`: wide rows under a random key | 0.55 | 0.43 | A leaf with a value too long for it has no summary. This remains. |

## Options for overlapping the waits
| Option | Verdict |
|---|---|
| Run a statement's rows as concurrent tasks | Locks, triggers and errors would lose their order. Not built. |
| Always foresee the next keys | Each is worked out and looked for twice, which a cached table should not pay for. |
| **Foresee them only after a wait, until 32 in a row have needed nothing** | It needs no setting, and carries over to the client's next transaction. |

Foreseeing changes no answer: a key that would take a wait or raise an error is left out, and is met in its turn. The only value that is drawn early and
kept is that of `gen_random_uuid()`. `random()` is not, since `setseed` would show it.

## Using a probe that was made before the lock
| Option | Verdict |
|---|---|
| Take the lock when the probe is sent | It changes the order of locks, and so makes deadlocks that PostgreSQL does not have. Not built. |
| Keep the answer in the cache, where it follows the leaf's records as a filter does | A new kind of entry for every path of the cache. Not built. |
| **Hold the commits since the probe, and search them for the key** | REPEATABLE READ has that chain already. If some of it is forgotten, the leaf is read. |

## Measurements
On the same busy machine, before and after, `orders-list` made 389 and 774 transactions a second, and `charges-fetch` 437 and 707. The inserts' rates differed
by less than the noise, and `charges-check` and `orders-join` were slower (2,104 and 1,408; 4,339 and 3,998). The second run of each pair had the first one's rows to split, and
cold filters, so it is not a fair race. A test holds back storage's answers and shows that each kind of statement asks for its keys together.

These are from a quiet machine with 32 cores, after the change only: 6 million rows, a cache of 32 MB, single runs of 3 s.

| Script | Clients | Transactions a second | p99, ms | Misses | Probes |
|---|---|---|---|---|---|
| `charges-insert` | 256 | 40,327 | 12.6 | 0.08 | 1.86 |
| `charges-check` | 256 | 28,070 | 19.4 | 0.19 | 1.75 |
| `charges-insert` | 1 | 638 | 2.6 | 0.24 | 1.71 |
| `charges-batch`, of 50 rows | 1 | 197 | 8.0 | 15 | 86 |

    scripts/benchmark.py --riders 1000 --cache-mb 32 --aged-rows 6000000 --clients 256 aged

## Evidence
The simulator's clients announce keys and look for them before they insert, and a rival then posts the same key. A planted bug that trusts
the outdated probe is caught at seed 227. It had escaped 2,000 seeds while that race was left to chance.
Tests of the engine stage that order, and a probe that is newer than its reader's snapshot.

## Limits
- A key whose leaf's parent is not cached either still takes a second round trip in its turn.
- Separate statements wait one after another, unless they are in a routine. So do `MERGE`, an upsert's other keys, and the rows that a join finds through a unique index.
- A table that grew while all of it was cached has no summaries, so after a move to a smaller cache each leaf is read once more.
