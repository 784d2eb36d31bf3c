# L17: with `disable_on_error`, a subscription stops before the good transactions that precede the bad one

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "An error stops a subscription at its transaction". **Needs:** plain use.
**Shows:** The 50th transaction fails, and none of the 49 before it is applied (2 of 2). They do arrive after `SKIP` and `ENABLE`. **Control:** no `disable_on_error`.

## Cause
`Launcher::start` in `subscriber/launcher.rs` disables it at the first failure, before the run with `failed_after` that would commit them.

## Fix
A run that has rolled back whole transactions does not disable the subscription. The next one commits them, meets the error alone, and does. That commit is now aimed at a transaction's end, where a keepalive's position could make it miss.

## Test
`an_error_disables_it_only_after_all_earlier_transactions`, in `crates/server/tests/server/subscription_rules.rs`.
