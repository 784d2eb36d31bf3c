# Deleting many rows in runs

**Decision.** A [run](loading.md) has a mode, `NoKeyUpdate` or `Update`. So a large `DELETE` or `FOR UPDATE` of rising keys takes no entries in the lock table,
and a `DELETE` that touches no index, trigger or foreign key goes through [the loop without futures](large-updates.md).

## The problem
A `DELETE` of a million rows was reported to take ten times PostgreSQL's time. On a busy machine it took twice that of our own `UPDATE` of as many. In its profile, entering and removing
the locks had about a third of the samples, and the nested futures of the general path most of the rest.

On a quiet 32-core machine, release builds deleted a million neighbouring rows of eight million, with no secondary index. Each figure includes the commit.

| | ms |
|---|---|
| Before | 1,247; 1,321; 1,251 |
| With runs, in a build whose loop [served no table with a primary key](bugs/W9720-a-delete-by-primary-key-was-never-swept.md) | 944; 974; 931 |
| PostgreSQL 18.6 at four of six copies | 1,379; 1,711; 1,334 |

That is a quarter less. It does not reproduce the tenfold gap, whose table and peer we did not have.

## Why it is safe
| Concern | Answer |
|---|---|
| `KEY SHARE` must now wait for a run | Each grant by the table already looked in the runs. It now compares with the run's own mode. |
| A run moves to disk | Each key's record has the mode, as a listed lock's does. |
| A write under `Update` is a key update | The transaction lists the run's locks too, by stamp, within the same bound. |
| One transaction needs both modes in one range | Runs do not overlap, so the second kind goes to the table, as before. |

`run_modes.rs` in the engine's tests plays random updates, deletes and locks of ranges, with savepoints and spills. After each, a rival tries every row, and must get exactly the locks that a model with one lock for each row leaves.
At the end the rows, the key updates and the departures must be the model's. It failed within eight seeds for each of four planted bugs: a run that lets `KEY SHARE` pass, a mode that is lost on disk,
a key update that is not listed, and a departure that is not noted. The server's `large_deletes.rs` crosses such deletes with partitions, indexes, triggers, foreign keys and SERIALIZABLE.

## Not done
- PostgreSQL only marks the rows, and leaves them and their index entries to a vacuum. We remove both before the commit, so a table with secondary indexes probably still costs more. That was not timed.
- A `GROUP BY` with many groups is [still merged by its leader](reading-less.md). A piece ends with its leaves' parent and at 2 MB of output, so larger pieces would need both limits lifted.
