# A short `jsonpath` with extreme numbers takes gigabytes, ignores a cancel, and can end the node

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** crash.
- **Promise:** a statement that asks for more than the budget fails with `53200`, and the node goes on (limits.md).
- **Needs:** any role, and the path `$[1e-16383,1e-16383,…]`.
- **What happens:** a parameter of 900 kB took 3.7 GB under a budget of 256 MB, and outlived its cancel by 6 to 12 s. One of 2.7 MB ended a writer that was capped at 6 GB. PostgreSQL 15 gives an error within 2 s.
- **Shown:** 3 of 3, and the crash once in one try. The control has `1e-00001`.
- **Cause:** `JsonPath::to_value` in `value/src/json_path/mod.rs` checks the size only after printing, and `Step::write` in `print.rs` has no checkpoint among subscripts. It is not K232, which is in evaluation.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12301-a-short-jsonpath-takes-gigabytes-and-cannot-be-cancelled.py) is expected to fail.
