# D106: a switchover ends `SubscriptionFailing` for a subscription that is still stopped

Found by a model testing what the deployment assumes.

## How it showed
**Promise:** the runbook's SubscriptionFailing: "A subscription has stopped, and its source's log is piling up. `last_error` in `pg_stat_subscription_stats` on the writer says why." P347. **Needs:** an operator's step.
**Shows:** a refused row stops a subscription that has `disable_on_error`, and `ledgerline_subscriptions_failing` is 1. After `switchover` it is 0 on every node and `last_error` is null, while the subscription stays disabled and its slot on the source stays idle (2 of 2). The rule waits five minutes, so a switchover within those means that it never fires.
**Control:** no switchover. The metric stays 1.

## Cause
`Launcher::run` in crates/sql/src/replication/subscriber/launcher.rs counts failures that this process remembers. The disabling is stored, but not its reason, and a new writer never runs a disabled subscription.

## Fix
The commit that disables a subscription stores the error beside its position, under a key that 0.2.0 does not read. Enabling or dropping it erases that. The alert no longer goes by instance.

## Test
`the_error_that_disabled_a_subscription_outlasts_its_writer` in `crates/server/tests/server/subscriptions.rs`.
