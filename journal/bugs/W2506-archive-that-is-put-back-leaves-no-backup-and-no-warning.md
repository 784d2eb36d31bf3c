# W2506: an archive that is put back leaves no backup, and no warning

Found by a model testing backups and upgrades.

## How it showed
`status` was healthy and `down` did not warn, but no later commit could be restored. In a young archive, none at all could. A cluster that runs on shows the gap at a later survey, and closes it.

## Cause
The copy has the leader's term, so `check_term` passes. `Archive::publish` (`archive/src/volume.rs`) never checks that the manifest's `previous` is there, and `down` trusts a survey from before the loss.

## Fix
Before it puts a manifest, a node checks that the store has one that reaches the previous one's LSN. If not, the leader resumes from where the store ends, and forgets
its survey, so `status` and `down` wait for another. What storage has folded since is a gap like any other. A check after the put was dropped, as the new manifest would hide the hole.

A copy that has the newest manifest, but lacks an earlier object, is found only by the next survey or merge.

## Cost
One more listing in each round.

## Test
`no_round_goes_on_from_a_manifest_that_the_store_has_lost` in `crates/archive/tests/archive/stand_ins.rs`.
