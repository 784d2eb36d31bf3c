# A transaction that outgrows memory spills to the writer's disk

**Decision.** Past a threshold, a transaction moves its writes and its row locks to sorted temporary files on the
writer. Its commit streams those rows through their leaves into new pages, and the applier only links those in.
Triggers and key checks that it has queued go to temporary files too. Nothing changes in the volume's format, on
replicas, or in recovery.

## The problem
[Staging](staging-leaves.md) took a large commit's work off the applier, but its rows stayed in memory until they were
applied, so a transaction failed at 1 GB or at the node's budget. A row lock took 96 bytes more. Only a plain `COPY`
[had a way out](large-loads.md), which locked the table and needed no triggers, foreign keys or savepoints.

## Where the rows wait
The options were weighed by argument. Only the last was built.

| Option | For | Against |
|---|---|---|
| Write in place, with an undo log, as InnoDB does | The commit takes constant time | Replicas and recovery would have to know of uncommitted rows. Today every batch is a committed state, and P3 and P4 rest on that. |
| A private tree in the volume, published whole and merged in the background | The commit takes constant time, and no local disk is needed | Every read on every node must consult it, and every small commit delete from it. Each row goes to six copies twice. |
| A private tree in the volume, merged before the commit | No local disk | Each row still goes to six copies twice, and random keys would push the payments' pages out of the cache. |
| **Sorted files on the writer's disk** | Sequential writes, one copy, and no clean-up after a crash, as the files have no names | The writer needs a disk, as it already did for sorts. |

The files keep every version with its stamp. A statement's snapshot is therefore still one number, and a rollback to a
savepoint only lowers the stamp below which each file counts. Eight files of one tier are merged into one of the next.
Each has a Bloom filter of 12 bits a key and an index entry for each 16 KB, and those stay in memory.

## The locks
| Option | Against |
|---|---|
| Escalate to a lock on the table | It stops payments that touch other rows, and makes deadlocks that PostgreSQL does not have. |
| Let each spilled write stand for its lock | `FOR SHARE`, and a foreign key's lock on a parent, have no write. |
| **Spill the locks themselves, as implicit locks** | While it lasts, others' locks in those tables each test a few filters. |

Runs of rising keys were implicit locks already, so the protocol is theirs: take the lock in the table, then look for
an implicit holder, and if there is one, make its lock explicit and wait.

## Leaves that others change meanwhile
Staging leaves those to the applier, which has the rows in memory. That cannot be done here: one busy leaf at the end
of a table may be where a whole gigabyte goes.

So the transaction makes passes. Each replaces anew the leaves that were changed since the one before. New pages that
hold only the transaction's own rows are kept, so that busy leaf costs a page or two, and not the gigabyte. Once a pass
is short, or no shorter than nine tenths of the last, the transaction closes a gate that holds back other commits
*to its trees*, makes a last pass, and is ordered. The applier then never needs a spilled row. Long values are written
ahead in the same passes, which needed a way to reserve consecutive pages before filling them.

A commit that fits in memory is still staged, which is cheaper. But if staging leaves the applier more than 65,536 rows
or 8 MB, because of long values or of other writers, the commit is spilled after all and goes this way.
That has since [been removed](logging-ahead.md).

## What was measured
All on `quick` builds, with a cache of 128 MB, `client_memory_mb = 256` and six storage nodes. The machine had a load of
60 to 120 on 32 cores, so the times are poor guides, and each figure is from one run.

| One transaction | Statement; commit, s | Writer's resident memory, before and at most, MB |
|---|---|---|
| Inserts a million rows of 1 KB between a million others | 8.4; 15.2 | 258, 542 |
| The same, with an allocator that returns what is freed | 12.8; 33.5 | 115, 361 |
| Updates all two million, with that allocator | 30.6; 22.0 | 323, 456 |
| A plain `pg_restore` of a table of 1,228 MB with three indexes | 111 in all | 154, 831 |

The allocator normally keeps what it has had, which is the difference between the first two rows. The update's
statement took 79 s before it read ahead, as it waited for storage once for each leaf.

Payments ran at 2,000 a second beside the first row. Their longest stall was 189 ms in the second in which the commit
ended, and 345 ms in the whole run, after it. Beside the restore they fell up to 1.4 s behind for eight seconds, with no
stall over 139 ms; whether that was the restore or the machine is not known.

In a second run of the first row, at a load of about 40, the writer was killed when the commit had logged 80,000 pages.
The next writer had none of its rows. The same transaction then committed in 6.4 and 10.0 s, with a longest stall of
154 ms as it was linked, and a storage node held 300 MB where it had held 279 after the kill: the pages were used again.

Small transactions cost what they did. In four alternating runs of `benches/transfers.rs`, one took 19.8 to 22.6 µs of
processor time before this work, and 19.4 to 22.8 after it.

**The hard case** is three million rows between the keys of `entries`, whose every leaf those payments write to. At
first the passes stayed at 8,000 pages, and the gate stopped the payments for 1.3 to 1.8 s. We guessed that the causes
were giving up too soon, and counting a leaf as changed even if that was before the pass read it. Mending both made no
clear difference. What did was to merge all files into one before the later passes, so that a seek reads one block and
not one in each file. The passes then fell to 2,700 pages, and the stall to 0.41 s.

## What a review found
- **The commit never asked for room.** Statements do, but those of a spilled transaction take none. Its commit could
  fill the storage nodes' disks, or log a page beyond the last group and so hold up all others. It now fails instead.
- **An unreadable file halted the writer,** since others may need its locks or its rows. They now get the error too.
  Treating such a lock as held was rejected: entering it in the table would grant its owner a mode that it may never
  have had.
- **Long values were part of the files' blocks,** so a merge held one for each file, uncharged. They now lie between them.
- **[Probes](probes.md) broke reading ahead.** The statement of the first row above made 35,000 of them, one after another,
  and took 35 s. It takes 11 to 13 s now that a walk reads its leaves.
- **The applier built the link's records itself.** The transaction now does, behind the gate. For the first row above, which
  links 429,000 leaves, the applier's round fell from 373 to 229 ms, and its planning from 219 to 88 ms. That is one
  run of each at a load of 35 to 50. The rest is rewriting the parents, and encoding and applying a record for each leaf.

## What is not solved
The link, and the pace of the new pages, have since [been changed](shadow-parents.md).

- While a commit logs its new pages, every other commit queues behind some of them. Beside one of 1.2 GB, at a load of
  about 55, the mean wait for a commit rose from 2.2 to 4.9 ms. Shipping rose from 0.2 to 1.1 ms and the quorum from 1.0
  to 2.0, and planning stayed under 0.1. That is the likely cause of the lag beside the restore: 16 clients that are to
  make 2,000 commits a second have 8 ms for each. In one such run they fell 0.7 s behind, and only during the `COPY`.
- If others change the transaction's leaves as fast as it replaces them, the last pass is long, and the writers of
  those tables wait for it. At 60,000 payments a second into the same leaves that must be expected, and it was not
  measured. Merging in the background, the second option above, is the cure for that.
- A leaf is copied even if one row of it changes. Staging makes a short record for such leaves, up to 2 MB of them.

## Testing it
`LEDGERLINE_SPILL_BYTES=0` makes every transaction spill at its first write. The in-memory volume of the engine's and
the server's tests, the simulator and `ledgerline up` all heed it, and `make test-spilled` runs them so.
Tests that stall storage and expect a commit to be
ordered cannot pass that way, since a spilled commit waits for its new pages first. Nor can those that count pages,
reads or charged bytes.
