# `verify` all but never ends on a trigram index over long texts

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** hang.
- **Promise:** a large table is compared by sums of hashes, so that few entries have to be looked up (verify.md).
- **Needs:** 400 rows of 20 kB with a trigram index, which is built in 2.4 s.
- **What happens:** after 60 s it had checked 105,000 of 6.2 million entries, which forecasts about an hour. The tables after it wait. On another table, with one row of 6 MB, it was stopped after ten minutes.
- **Shown:** 2 of 2. The same amount of text in 4,000 rows is verified in 2 s.
- **Cause:** `advance` in `sql/src/verify/steps.rs` uses sums only if `is_large` holds for the table's own tree, which does not count long values or indexes. `Checker::make_probes` then takes a row's whole text apart again in each step that meets the row.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12305-verify-takes-quadratic-time-over-a-trigram-index.py) is expected to fail.
