# Merging the two lines

## The problem
The work forked at 88c81b7. One line mended over 400 bugs and ended at f064343c. The other, which ended at 75bfca7, had backups, transactions larger than memory,
speed on an aged ledger and a clearer layout, but none of those mends. It could not open the first line's volumes. Neither was fit to build on.

## Options
| Way | Conflicts | Verdict |
|---|---|---|
| A plain merge | 1,170 in 502 files | The second line had moved and renamed too much |
| Replay its moves and renames on the first line and on the fork, merge imports as sets, merge the rest by syntax, and settle conflicts in which one side changed only comments | 507 in 182 files | **Chosen** |
| The same, and then merge by words | 428 | It mixed the two sides' code unseen |

Each conflict started from the mended side and had the feature added. Where both had mended one bug, the first line's mend won. The mends of recovery and of writing functions were made
meanwhile in the old layout, so that they could have landed alone, and were carried over by the same replay: 36 more conflicts for the first two batches. [The index](README.md#designs-that-are-not-in-the-product) lists what was left out.

## What no conflict showed
We guessed that the compiler and the tests would find whatever merged wrongly. They found most of it, and these are the kinds.

| Kind | Example | Found by |
|---|---|---|
| A file carved from code that the other line then mended | `COPY`'s fast path skipped the checks of line endings; the floor of disk for temporary files | Listing the first line's added lines that were nowhere in the result |
| A mend removed along with a feature that was left out | `REPEATABLE READ` invented rows without `check_free_in_snapshot` | The schedules, written and generated |
| One side changed a constant on which the other's mend rested | A held reply's grace fell from 500 ms to 75 | That mend's test |
| Tests that the second line deleted for a feature that was left out | The refusals of long keys | A later line of the same test, by luck. Lines that both sides once had are on no such list |
| A new path past an old guard | Commits from disk, and the bound on a snapshot's log | A second reader ([logging ahead](logging-ahead.md)) |
| Stored data that meets new code | A stored `SELECT *` over `information_schema.routines` read nulls once that view had more columns | Reading |

A volume that f064343c wrote was pinned before anything else. The test of such volumes used to skip any whose versions differed, and now fails on one.

**The merge seemed to bring in a stop.** A restore's first cut has no digest, so `find_cut` preferred any point at the same position that had one. A new volume's first cut has none
either, and a report's digest at `0/0` made it look torn in one of 5,500 fresh seeds, 91001247. We listed that as a known issue of the product, wrongly: no leader sends such a point. The simulator's
`fault/lost_life.rs` zeroed the durable point of the appends that it forged, and left their digest. It now zeroes both. `find_cut` still takes that digest only from the recorded point, and the seed is kept.

## Kept as users knew them
The second line had moved `ledgerline audit run` to another program, and renamed the metric `repair_newcomers`. Users gain nothing by either, so both keep their names.
It had also replaced the event loops' naps by busy polling. The naps stay, since that line had the worse tail with 3,000 plain clients; we did not measure whether that is why.
