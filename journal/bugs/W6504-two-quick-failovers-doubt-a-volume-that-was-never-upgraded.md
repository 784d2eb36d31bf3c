# W6504: two quick failovers put indexes in doubt on a volume that was never upgraded

Found by a model testing the fixes of W2850 and W6111.

## How it showed
A new writer was killed just after its first commit. Its successor doubted every suspect, and a table with an index like that of W6500 refused each `INSERT` with `55000` from then on.
With 40 databases of 200 tables it showed at the first try, 3 times of 3. With one small database it showed in 1 of about 30 tries.

## Cause
`Doubts::read` in `catalog/src/doubts.rs` drops the record once another epoch has written without carrying it on. The writer carries it on only after it has read every database's catalog (`DefinitionUpkeep::step`, `all_suspects`), and commits meanwhile. W2850 counts a second check as a cost, but not the refusals.

## Fix
A volume that this release makes gets a record without an epoch, which holds for good. On an upgraded one, a new writer carries the record on before it reads any catalog.
One that dies sooner costs its successor one more comparison, and since [W6500](W6500-a-sound-unique-index-closes-its-table-after-the-upgrade.md) no refusal.

## Test
`a_volume_that_this_release_has_made_is_never_in_doubt`, in `crates/server/tests/server/earlier_indexes.rs`.
