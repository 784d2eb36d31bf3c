# How a snapshot reads a page that has changed

**Decision.** Pages change in place, and a ring keeps the reverse of each recent record. A slightly old snapshot
undoes those records on a copy of the page, and an older one reads the page from storage.

**Problem.** A payment changes four or five leaves. Readers on the writer and on fifteen replicas
need those pages as they were a batch ago, and a report needs them as they were minutes ago.

| Option | Cost for each record | Long snapshot |
|---|---|---|
| Copy the page, keep versions | 8 KB copied: by arithmetic 2 GB/s on each node at 60,000 payments/s | memory grows, or falls back to storage |
| Keep records unapplied until a reader comes | nearly nothing at first | records pile up on pages that nobody reads |
| **Change in place, keep the reverse record in a ring** | some tens of bytes | storage, once the ring has come round |

Only the last was built. The ring needs no freeing and no register of snapshots. Its price is that a
reader one batch behind must copy a busy page to undo it, so reads under a row lock use the newer page
as it is, unless it has been split since (`lookup_locked`).

**A bug that this design invites.** A write remembers its leaf and that leaf's LSN, and the applier
trusts the leaf if the LSN is unchanged. But when ascending inserts split a full leaf, only new rows
move, so the leaf got no record: its key range shrank and its LSN stayed. A slower transaction's row
then went into the wrong leaf and could not be found. The test against a map hit it in one of 61 seeds.
Every split is now logged as a removal, even of no cells (4bc8b1e).
