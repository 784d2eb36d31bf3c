# O112: no alert fires for a storage node that waits for `adopt`

Found by a model testing the operator's tools.

## How it showed
**Promise:** the runbook's NodeDown: "On a new machine it stays down until `ledgerline adopt NAME`." **Needs:** an operator's step.
**Shows:** one of six storage nodes is replaced, and nobody adopts it. It answers `/metrics` while it waits, so Prometheus's `up` is 1, and NodeDown clears. Every group stays at five copies, and no metric that `deploy/alerts.yml` reads has left zero (2 of 2). `status` does report it. The rules were held against the metrics, and not run in Prometheus. **Control:** the node is not started.

## Cause
`start` in `crates/ledgerline/src/node/mod.rs` serves HTTP before the node has started, and no rule looks at five copies. The same should hold for a node whose disk fails its check, or that the writer cannot reach.

## Fix
`ledgerline_starting` is 1 until a node has begun its work, and `NodeDown` counts such nodes. The new `CopyMissing` fires if groups stay at five copies for any other reason.

## Test
Two cases in `deploy/tests/alerts.yml`.
