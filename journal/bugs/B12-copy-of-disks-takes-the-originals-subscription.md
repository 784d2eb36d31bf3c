# B12: a copy of the disks consumes the original's subscription, which then stops for good

Found by a model testing backups.

## How it showed
**Promise:** docs/operations.md, as in B2. docs/replication.md: a subscription "applies each of the source's transactions exactly once". **Needs:** an operator's step. No archive is involved.
**Shows:** copy a subscribed cluster by the four steps, and run the copy while the original is still stopped. The source has 100 rows. The original stays at 1, with "slot "feed" is at …, ahead of the subscription", and the hint to empty its tables and begin again. 2 of 2. **Control:** the copy is not started.

## Cause
`Subscription::is_restored_in` (`catalog/src/subscription.rs`) compares cluster ids, which a copy keeps, and the steps do not mention subscriptions.

## Fix
None yet.

## Test
`checks/known-bugs/B12-copy-of-disks-takes-the-originals-subscription.py`, which is expected to fail.
