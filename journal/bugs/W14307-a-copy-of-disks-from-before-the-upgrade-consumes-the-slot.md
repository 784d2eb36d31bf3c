# W14307: A copy of disks from before the upgrade consumes the original's slot

Found by a model testing the fixes of import.

## How it showed
A stopped cluster of 0.3.0 with a subscription was copied, and the new release was started on the copy, on other ports. The copy applied the source's changes, which moves the slot past what the original has.

## Cause
[B12's fix](B12-copy-of-disks-takes-the-originals-subscription.md) stores a subscription's home, and 0.3.0 stored none. `is_restored` lets a subscription without a home run.

## Fix
None was built. The original's own first start on the new release looks the same. Stopping both, as [W6201's fix](W6201-an-upgraded-copy-consumes-the-originals-slot.md) did, would halt every subscription in the middle of a rolling upgrade.

## Test
[The script](../../checks/known-bugs/W14307-a-copy-of-disks-from-before-the-upgrade-consumes-the-slot.py) is expected to fail. It needs a build of 0.3.0.
