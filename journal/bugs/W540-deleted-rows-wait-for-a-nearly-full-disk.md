# W540: the room of scattered deleted rows waits until the disk is nearly full

## How it showed
In the simulator, a volume was filled until inserts of 250 kB were refused, and half of a table's rows were deleted, scattered over all its leaves. The same insert stayed refused,
though one of a single row went in.

## Cause
A record that removes a row gives the row's room back only when it is folded. A node folds such small records only while it has no spare room at all, and stops as soon as it has some.
The writer refuses an insert that is larger than the spare room, and storage never hears of that. So with a little spare room, nothing moves.

## Fix
A node now also folds a segment, with no further write, if all of these hold (`may_hold_removed_rows`, in `storage/src/background/plan.rs`).

- It has journaled nothing for `flush_age`, which is 30 s, and its longest merge fits the disk.
- It has less spare than a quarter of what it holds.
- The upper layers below the floor may have removed as much as would cause a merge if it were freed pages. That is an eighth of the segment, and falls to a sixty-fourth as the disk fills.
  A layer does not say what its records remove, so each of its bytes counts for 512.

The merge leaves one layer, so the rule cannot hold again until more log has come. It uses the same fold as a node that is on its reserve, and no format changes.

A first attempt kept the reserve's threshold, which is 1/2048 of the segment. It failed, since removing a fifth of a segment of 13 MB left a layer of only 3 kB.
The simulator filled 24 volumes, with 1 to 32 groups and rows of 200 or 1,000 bytes, and deleted scattered rows. An insert of 250 kB then stayed refused in four with that attempt, and in none with the fix.

[W580](W580-deleted-rows-wait-on-a-node-that-is-never-idle.md) is what remains.

## Cost
The node cannot tell deletions from other records. With tight room, each pause in the writes may therefore have it rewrite a segment that has gained only 1/4096 of its size, or 1/32768 when
almost nothing is spare, and give nothing back. Such merges are paced as all others are. A node that is busy, or has more room, does as before.

## Test
These are in `crates/sim/tests/scenarios/room.rs`, and each fails without the fix.
- `scattered_deletions_make_room_for_an_insert_that_is_larger_than_what_is_spare`
- `an_idle_node_folds_scattered_deletions_only_if_room_is_tight_and_then_comes_to_rest`
