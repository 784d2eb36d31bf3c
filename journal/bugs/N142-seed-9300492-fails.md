# N142: Seed 9300492 fails, and is not in `crates/sim/seeds-that-failed.txt`

Found by a model reading the project's records.

## How it showed
Seed 9300492 fails, and is not in `crates/sim/seeds-that-failed.txt`, so CI does not see it. Neither is 9301281, which failed once and now passes without its fix, so that case is probably no longer drawn. The referee was loosened for W504 and W724; 139ab689 and 8d7e5afc would loosen it further, and were left out.

## Cause
The referee was wrong. A claim that is sent to the current store may land after an old copy has taken its place, and no node can call it back. The referee took the result for the volume's record,
and so saw a cut taken back. The product refuses that value as it does the copy: the writer commits on, and the claimant writes nothing more.

## Fix
The referee passes over a value only if it is, field for field, a claim of the copy's next epoch that was sent before the copy was put back. It objects as before to a claim that is sent later, and to anything that
the claimant writes next. The seed is in `seeds-that-failed.txt`.

## Test
`nothing_comes_of_a_claim_that_was_on_its_way_and_lands_on_an_old_copy` in `crates/sim/tests/scenarios/abandoned_cuts.rs` has the script of the test that was expected to fail. It now also demands that the claim lands,
and wakes the claimant on the old copy.

## What remains
The other change that was left out counted a disk that has missed every kept cut as harmed. It is still left out, since that wait is N141. Seeds 52000370 and 52001209 met it when this was written:
two cuts are kept, a disk misses both, a zone is then destroyed, and the volume stays closed.
