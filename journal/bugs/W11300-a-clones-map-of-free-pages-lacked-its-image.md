# W11300: bulk inserts left a clone's map of free pages without an image

Found in 0.3.0 by a model that tested clones and backups. It needs no fault and no setting.

## How it showed
A dozen sessions loaded a new clone at once, and all their commits were acknowledged. `status` and `verify` saw nothing. After a restart the first commit that needed a page
waited for ever, and the clone's archive could not be restored.

## Cause
A clone's storage has none of its parent's pages, so the writer logs a page whole before it first changes it. `Applier::ship` asked `Inherited` about the records of the round's plans.
The marks that go ahead of a bulky round are in no plan. If nothing else in that round touched the region's bitmap, storage got a splice for a page that it had never seen.
The cached page then had a late LSN, so no later round took it for inherited.

## Fix
- The marks are noted with the rest. More to the point, `Applier::append`, which every batch passes, refuses a clone's record that was not noted. A third kind of record would stop the writer, and ruin nothing.
- Storage says when a page's records do not fit it (`Refusal::Unbuildable`), where it used to say "try another copy" for ever.
- `verify` asks storage about each page that it finds in the cache, and about each bitmap. The simulator's clones run that check, and its referee fails on such a read.
- A ruined clone gets its exact map back, in storage and from its archive: see [the decision](../restoring-a-clones-map.md).

## Cost
`verify` reads from storage the pages that are cached too. Each new writer of a clone reads the bitmap of every region of its written groups, in the background.

## Tests
- `crates/engine/tests/engine/clones.rs`: 24 ways to take a clone's first pages, the check, and the new writer's repair.
- `records_that_lack_an_image_outlast_merges_and_give_the_page_from_its_parents` in `crates/storage/tests/node/pages.rs`, and `crates/archive/tests/archive/clones.rs`.
- Outside CI, release 0.3.0 ruined a clone, went on for 300 commits, and failed to restore it. The new build restored that moment, opened the clone, took inserts and a drop, and passed `verify` before and after a restart.

The engine's first two tests and the archive's fail with their fixes taken out. The others were not tried so. Nor did we put the bug back under the simulator, whose clones may never log a round that is bulky enough.
