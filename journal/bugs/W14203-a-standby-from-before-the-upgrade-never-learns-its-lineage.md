# W14203: a standby from before the upgrade never learns its lineage

## How it showed
A model testing the fixes of regions moved from west to east under 0.3.0, made north a standby of east, and upgraded all three. East was lost, north took over, and west was forced. North and west both took commits for good, with every archive in reach.

## Cause
A standby inherits [its source's lineage](../a-regions-lineage.md) at its restore, and from batches that write the source's standing. Release 0.3.0 did neither, and a source that just goes on writing makes no such batch.

## Fix
Each leader of a standby reads its source's record from the archive, as of the standby's position, and inherits from it if that names an archive which the standby does not know. It tries until it succeeds, beside its other work.
That costs one reading of the archive's catalog in each term. A standby that is upgraded only after its source's archive is lost still learns nothing.

## Test
`a_standby_lacks_its_sources_predecessors_until_it_inherits_but_never_lacks_itself`, in `crates/region/src/lineage.rs`, has only the rule.
The simulator cannot make a standby of 0.3.0, so the reading of the archive is shown only by the finder's script, which is in the history of `checks/known-bugs`. It fails before the fix, and passes after it.
