# W2507: `backups --verify` passes without the base after a gap

Found by a model testing backups and upgrades.

## How it showed
The whole window between the gaps was lost, and `--verify` exited with 0.

## Cause
The fix of W1500 covers only a chain that ends at zero. For any other, `losses` (`archive/src/verify.rs`) lets the note of skipped log excuse all that follows.

## Fix
Collection records where each window after a gap begins, beside the horizon, and `--verify` reports a start that has not expired and cannot be restored.
The log alone cannot show the loss, since a second gap may begin before the first is closed. A window that only 0.2.0 has collected has no record.

## Cost
A blank object for each gap, which 0.2.0 ignores.

## Test
`the_bases_between_two_gaps_cannot_go_unreported_until_they_expire` in `crates/archive/tests/archive/expiry.rs`.
Since N133's fix the bug's script makes no gap. It was rerun with gaps made by turning the archive off and on.
