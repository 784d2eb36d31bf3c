# W2507: `backups --verify` passes without the base after a gap

Found by a model testing backups and upgrades.

## How it showed
The whole window between the gaps was lost, and `--verify` exited with 0.

## Cause
The fix of W1500 covers only a chain that ends at zero. For any other, `losses` (`archive/src/verify.rs`) lets the note of skipped log excuse all that follows.

## Fix
None yet.

## Test
`checks/known-bugs/W2507-verify-passes-without-the-base-after-a-gap.py`, which is expected to fail.
