# What the simulator had been excused is tested again

**Decision.** Each check of the simulator that was loosened after a failure is back in its stricter form. Where that still fails, it stands beside the looser one as an expected failure, and shares its script.
None of the waits below was ended, since each is the price of a rule that keeps commits.

| Id | What had been loosened | The stricter form | Verdict |
|---|---|---|---|
| N140 | Twelve scripts of ordinary faults were given `declare-lost`. | `unaided.rs` plays them without it. That makes 14 tests, as two share a script and one is later. | All wait. **Open**, as N115: [the tie](generation.md#the-tie). |
| N141 | Once a cut was forgotten, a seed left no node absent. | Database nodes stay absent again in every seed. Storage nodes do in a strict run. | A zone that has missed every kept cut cannot stand in for a lost one. **Open**, in `allowances.rs`. The product keeps 1,000 cuts, and these seeds two. |
| N141 | Nor did it check the archive's retention. | A strict run checks it. | An archive that has missed every kept cut begins a timeline that lacks the earlier batches. **Open**, in `allowances.rs`. |
| N142 | Seed 9300492 failed, and no test ran it. | `seeds.rs` replays it, under the same referee. | A claim that was on its way lands on an old copy. That does no harm, and the referee has since been mended. |
| N145 | Five scripts emptied a disk whose node used to stay off. | `unaided.rs` leaves it off. | All wait. **Open**, as V6. |
| N145 | Two scripts were given `vouch`. | `unaided.rs` plays them without it, and a third that demands that wait. | All wait. **Open**, as N114. |
| N150 | A failing test of a loss gave way to one that demands the loss. | It is back in `generations.rs`, under its old name. | The volume opens without the commits. **Open**, as N101. |
| N158 | No harm was drawn until an earlier repair had its witnesses. | A strict run draws it once the repair is recorded. | The volume stays closed if a zone and a node are lost in between. **Open**, in `allowances.rs`. |
| N159 | Forged appends lost their digest. | They have it again, in every seed. | **Passes.** Recovery had been mended too, and `a_digest_in_a_report_of_no_durable_point_does_not_tear_a_new_volume` pins that. |

## Why scripts, and not seeds
A seed is the same run only on the same code. One that is expected to fail would begin to pass after some unrelated change of timing, and so break the tests with the bug still there.
Each open case therefore has a script, and seed 9300492 may pass or fail with its known words, but may fail in no other way. For that reason it is not in `seeds-that-failed.txt`, whose seeds must pass.

`run --strict` and `replay --strict` play random seeds without the allowances of N141 and N158.

## The runs
| Seeds | Code | Failures |
|---|---|---|
| 500 from 7,700,000 | With W504 and O114 mended | None |
| 600 from 7,800,000 | With the changes above too | 7800045 |
| 400 from 1,007,800,000, with an archive and `--strict` | The same | None |

**Seed 7800045 fails on 0.2.0 too, and is open.** A new machine is adopted while an old copy stands in for the store. When the current store is back, the node neither registers nor applies again,
so its groups keep five copies. By reading, restarting it ends that. `a_machine_that_was_adopted_on_old_metadata_applies_again_when_the_store_is_back` tells that story, and is expected to fail.
