# What the cache keeps when the data is far larger

**Decision.** A leaf is on probation until it is wanted again, and such leaves are packed only while enough of
them come back. Inner pages, and leaves that a reader or the applier is about to use, do not count against the
share of the cache that stays unpacked (80a126a, 04a3ae6).

**Problem.** The cache was tuned for data of up to four times its size ([page misses](page-misses.md)): it packed
every leaf on its way out, and held whole frames to a twelfth of its room. With a unique index on random keys, each
payment brings in a leaf that nobody wants again. Those leaves filled the cache, and the inner pages and the
accounts shared the last twelfth with them. The counters showed it: nearly one unpacking for each payment, although
no cold leaf was read twice.

## Options

| Option | Verdict |
|---|---|
| Never pack | Loses what packing won at up to four times the cache. Not built. |
| Choose by the volume's size over the cache's | A large volume may have a small working set, which packing would hold. Not built. |
| Admit a random few, as BIP does | A page that turns hot needs dozens of misses to get in. Not built. |
| **A ghost list, and a score of how leaves on probation fare** | Needs no setting, and follows a change of workload in both directions. |

The score rises by three for a leaf that comes back and falls by one for a leaf that does not, so packing goes on
while a quarter come back. That ratio is a judgement from the costs of a packing and of a miss; it was not tuned.
Looks at a page are not counted, because one transaction looks at its leaf several times. What counts is a use in
another pass of the clock, or a change in another batch.

## Measurements
These are counts, from single runs of `quick` builds on a busy machine, before writes could be blind. The first two
rows had 128 clients flat out, and the others 128 clients offering 8,000 payments a second.

| Data | Cache | Misses a payment, before and after | Unpackings a payment, before and after |
|---|---|---|---|
| 20 million random keys, one added by each payment in place of its entries | 24 MB | 0.96, 0.96 | 0.82, **0.01** |
| The aged ledger, 20,000 riders with 600 rides | 24 MB | 1.21, 1.03 | 2.15, 0.94 |
| A new ledger of 4 million riders | 72 MB | 0.00, 0.00 | 0.75, 0.62 |
| The same | 36 MB | 0.32, 0.32 | 3.35, 3.13 |
| The same, where both builds fell behind the load | 18 MB | 2.11, 2.08 | 3.52, 2.52 |

Where all fits, the clock never turns and the ghost list is never allocated.

## Keeping a leaf for its transaction
A leaf that has just arrived is held until someone looks at it, and one that has been written is held until a batch
changes it. A hold is a larger credit and not a pin. A pin would need a release on every path by which a transaction
ends, and enough open transactions could then break the cache's bound. When the applier's hold runs out, the leaf is
packed rather than dropped.

Holds cannot make room that is not there. With the UUID variant of the aged ledger (20,000 riders with 400 rides) in
a cache of 16 MB, 128 clients missed 1.03 times a payment, and 1,024 clients 1.26 times. A leaf that was packed for
its applier used to count as having come back when it was unpacked, and one that would not pack was kept long after its commit.
Mending both made no clear difference: 1.21 misses became 1.13 with 700 clients, and 1.33 became 1.34 with 1,400.
Running holds down faster while they crowd the cache made none either (1.23 and 1.34 against 1.30), and was not kept.

**Wrong guess:** that one return proves a leaf. By arithmetic, about a tenth of evenly drawn leaves are missed again
while their ghosts last, and each then stayed for dozens of passes. Now a leaf must come back twice while packing
does not pay. With that variant in 12 MB, unpackings fell from 0.09 a payment to 0.02, and misses went from 1.12 to 1.15.

**Limit.** In 8 MB the inner pages of that variant no longer fit, and a payment took 1.5 misses and 2 unpackings.
