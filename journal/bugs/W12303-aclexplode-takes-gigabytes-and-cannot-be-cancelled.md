# `aclexplode` of a long array takes gigabytes, ignores a cancel, and can end the node

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** crash.
- **Promise:** as W12301. A set-returning function's result is at most 256 MB.
- **Needs:** any role, and one line: `aclexplode(array_fill('app=arwdDxt/app'::aclitem, ARRAY[600000]))`.
- **What happens:** it took 2.5 GB under a budget of 256 MB, and outlived its cancel by 1.5 to 4 s. A million items ended a writer that was capped at 5 GB, and had grown by 1.6 GB from earlier statements.
- **Shown:** 3 of 3, and the crash once. The control has 600 items.
- **Cause:** `explode` in `sql/src/pg_catalog/rights.rs` has no charge, bound or checkpoint, and makes a new list of fields for each record.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12303-aclexplode-takes-gigabytes-and-cannot-be-cancelled.py) is expected to fail.
