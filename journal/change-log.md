# Where a stream of changes comes from

**Decision.** A commit carries the rows that it changed, and the applier appends them to a tree in the commit's own batch.
Slots read that tree. It about doubles the log of a published payment, and needs nothing new of storage, recovery or backups.

## The problem
A trial as a payments team found that nothing could feed a warehouse, and that there was no way back to PostgreSQL.
The target was all of Farepath at 60,000 payments a second, under a second behind, with payments' p99 within 1.25 times.

## The options
Only the last was built. The first two were ruled out by reading the code, so they have no figures of their own.

| Source | For | Against |
|---|---|---|
| The pages' records | Adds nothing to the log | A batch has each key's last write, in order of key. It has no transactions, no order within one, and no old values. A split looks like deletes and inserts, and a large commit is whole new leaves. Storage would have to keep the log unfolded for the slowest slot, as it does for an old snapshot, and a reader would have to merge 400 groups. |
| A row for each commit, written by its transaction | No change to the applier | Its key is the commit's place, which is known only under the lock on the order, after a large commit has sorted and staged its rows. Each payment adds a row to the overlay, and later a delete. |
| **Blocks that the applier appends** | The lock on the order only sets a flag. Some 18 payments share a row, and a batch shares its tables' descriptions. | The bytes are logged twice, in six copies. |

## Measurements
`ledgerline bench -T 8 -R 60000 -c 64 -p 16 -j 2`, on 200,000 riders, six storage nodes in memory, eight groups, and the `quick` profile.
The consumer was `pg_recvlogical` with `pgoutput`, writing to `/dev/null`. The lag is the time from `pg_current_wal_lsn()` until `sent_lsn` reaches it.
The 32 cores were shared with builds, at a load of 41 to 59. These are all the runs, in their order.

| Slot | Commits in the run | Log, bytes a commit | Writer's CPU, µs a commit | Payments' p99, ms | Mean and worst lag, ms |
|---|---|---|---|---|---|
| None | 481,121 | 128 | 43 | Not kept | |
| Not read | 480,635 | 279 | 53 | Not kept | |
| Streaming | 481,330 | 277 | 61 | Not kept | 91 and **1,165** |
| Streaming | 412,220 | 275 | 63 | **2,114** | 16 and 37 |
| None | 479,683 | 131 | 48 | 311 | |
| Not read | 480,427 | 276 | 63 | 105 | |
| Streaming | 479,432 | 275 | 59 | 151 | 14 and 24 |
| None | 479,376 | 130 | 64 | 82 | |

- A payment's seven changes take 135 bytes. So the default bound of 64 GB lasts over two hours at 60,000 a second.
- A backlog of 480,000 payments was sent in 2.8 and 2.4 s, for 1.6 s of the writer's CPU: 3.3 µs a payment.
- **The target for p99 is not shown.** Runs without a slot differ fourfold among themselves, and one with a stream fell to 47,000 a second. One lag was over the second.
  The machine's load may explain both, but only a quiet machine can tell.

## The smaller choices
| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a position? | The batch's LSN plus the bytes of all changes so far | The epoch and the commit's number: 42 bits last 85 days at 600,000 a second, and leave none for a change. The bytes alone were the first plan, but `pg_current_wal_lsn()` would then stand still for tables that are not captured, and a router that compares it with a replica's would read stale rows. |
| How is an old row decoded? | Each block describes its tables, with their enums' labels and their publications | Old versions of the catalog would have to be kept, found by position, and collected. The price is a few hundred bytes in each batch, which shows only at low rates. |
| Where do a large transaction's changes go? | Past 256 kB, to a tree of their own | A built-in tree's writes cannot spill. A shared tree would be behind a spilled commit's gate, and so hold up commits to other tables. |
| How does a snapshot line up? | It is taken at a batch, without the overlay | A commit in the overlay has no position yet. |
| How does capture begin? | The slot changes the catalog, and outwaits open writers | Locking every table would deadlock with payments, which lock them in another order. |
| When is an increment recorded? | At the commit, or when its tree is dropped | At the commit alone, its sum would follow a later `TRUNCATE`, or overwrite an update that followed a rewrite. |
| What bounds a slot on a small disk? | The room that is left | At first the bound fell only once writes were refused. So wherever less than 64 GB was free, a stopped consumer stopped commits until its changes were erased. |
| What of a restored volume's slots? | They are lost. A slot has its cluster's id | At first they were kept. The new epoch puts the volume's position past any consumer's, so one that had the undone commits was served as if nothing had happened. |
| Who serves a slot? | The writer | A replica can read the change log, and the simulator checks that. But it cannot store what the consumer confirms, and no message takes that to the writer. |

Not tried: compressing blocks, and logging only the columns that an update changed.

## Two suspicions, both true
- **A site whose disks are all put back** keeps its cluster's id, so its slots are not lost as a restored volume's are. In a test, a consumer that had the undone commits got no error once a later term had passed its position.
  A starting position that lies between a cut and the next term is now refused. That misses a consumer that names none, and one whose position the site has since used again.
- **On a full disk,** a captured `DELETE` of 60,000 rows is refused, and six of 10,000 succeed. Its overflow does grow the volume, and the error's hint already suggests a smaller one, so this stays.

## Commits lie at least 64 positions apart
Many consumers restart from the position of a commit's message plus its length, which is 26 bytes. Small commits of one batch lay 7 to 9 positions apart, so such a consumer skipped them with no error. PostgreSQL's lie at least 48 apart.

| Option | Verdict |
|---|---|
| Add 64 to every commit | The change log's length also bounds slots, so a payment of 135 bytes would count as 199. |
| A block for each commit, with a gap in its offset | It needs no new format, but repeats the tables' descriptions for every commit. |
| **Pad only a commit that is shorter than 64** | A payment's positions do not change. Each block says what its spacing is, so the blocks of earlier releases keep their positions, and their slots go on. |

Eight clients committed 400 small rows, and a consumer restarted so after every ten commits. Before, it missed 38 and 50 rows in two runs, and was refused in a third. After, it missed none in three. The machine was shared with builds.

That refusal was a second fault, in the check of a starting position. A block's descriptions leave a gap after its last commit, and a position in that gap was taken for one of an earlier batch.
Early in a term that batch lies before the term's first, so the same consumer was refused as foreign. A start is now also accepted if the position 32 before it is in the history, since no commit fits between the two.
