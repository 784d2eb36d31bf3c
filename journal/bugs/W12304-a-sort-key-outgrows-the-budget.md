# The sort key of one text in a language's order can take ten times the memory budget

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** promise.
- **Promise:** as W12301.
- **Needs:** a database in `en_US.UTF-8`, and a sort of 24 MB of U+FDFA, which has the weights of 18 letters.
- **What happens:** the writer grew by 1.1 to 1.4 GB under a budget of 128 MB. That a cancel waits for such a key is known (U16), but its memory is not.
- **Shown:** 4 of 4. The control sorts by `"C"`, and takes 0.26 GB.
- **Cause:** `sort_key` in `value/src/collation.rs` lets the library fill a vector with no bound or checkpoint.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12304-a-sort-key-outgrows-the-budget.py) is expected to fail.
