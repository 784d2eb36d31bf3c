# L17: with `disable_on_error`, a subscription stops before the good transactions that precede the bad one

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "An error stops a subscription at its transaction". **Needs:** plain use.
**Shows:** The 50th transaction fails, and none of the 49 before it is applied (2 of 2). They do arrive after `SKIP` and `ENABLE`. **Control:** no `disable_on_error`.

## Cause
`Launcher::start` in `subscriber/launcher.rs` disables it at the first failure, before the run with `failed_after` that would commit them.

## Fix
None yet.

## Test
`checks/known-bugs/L17-disable-on-error-drops-earlier-transactions.py`, which is expected to fail.
