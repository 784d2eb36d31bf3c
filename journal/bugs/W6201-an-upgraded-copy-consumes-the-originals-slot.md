# W6201: a copy of 0.2.0's disks, on which the upgrade is rehearsed, consumes the original's slot

Found by a model testing upgrades.

## How it showed
A stopped cluster of 0.2.0 was copied by the guide's four steps, and the copy was started on this release. The guide says that its subscriptions stop.
They ran. The original never got the row that the copy took, and its subscription stopped for good.

## Cause
`is_restored` in `sql/src/replication/subscriber/site.rs` takes a subscription without a stored site for its own, and 0.2.0 stored none.
B12's entry says so, but the guide, the changelog and the known issues do not.

## Fix
A subscription without a stored site stops, as a restored one does, until `ALTER SUBSCRIPTION … ENABLE`. The volume of 0.2.0 has no trace of its site, so the original's stops too. The changelog has the step.

## Test
`a_subscription_without_a_site_leaves_the_slot_alone_until_it_is_enabled`, in the suite `server`.
