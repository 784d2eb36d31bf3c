# Ranges and exclusion constraints

## The problem
Schemas keep rates and bookings from overlapping with `EXCLUDE USING gist`, and reorder rows under `UNIQUE DEFERRABLE`.
Both were refused, as were the range types, so such a schema could not be restored.

## The choice
The constraint's index is an ordered tree, with the `=` keys first and the range last. Entries that have passed do not
overlap, so a new one is compared only with its two neighbours, in the newest state. The writer locks the `=` keys until
its transaction ends. A deferrable unique constraint is the same rule with no range and a later check.

| Option | Outcome |
|---|---|
| An ordered tree, and a lock on the `=` keys | Chosen. It needs no new kind of page or lock. |
| A real GiST | Not built or measured. It would serve `&&` in queries, but needs a new kind of tree. |
| Locks on intervals | Not built or measured. Writers of disjoint ranges would not wait, but row locks are found by hash. |

## What it costs
These times are from a debug build on a shared machine, so only their growth means anything.

| Rows inserted | Seconds |
|---|---|
| 2,000 | 0.23 |
| 8,000 | 0.94 |
| 32,000 | 3.77 |

- Writers with equal `=` keys take turns, and can deadlock where PostgreSQL's would not.
- `USING gist` does not speed up `&&` or `@>`.
- Deleting 32,000 rows and then inserting 201 in one transaction took 14.7 s. The likely cause is that each search for a
  neighbour passes over all the transaction's deleted entries. This is not mended.
