# W11206: an old region that took no further commit cannot rejoin

## How it showed
A model testing standby regions promoted a standby over an idle source that was cut off. The source later reported commits that only it had, and refused to rejoin. It had drawn from a sequence earlier in its term.

## Cause
A writer that drains gives its sequences' unused values back, in one more batch. The successor lacked that batch, so the pages really had parted.

## Fix
A writer that stops for a region which has already taken over gives nothing back. It still does in a planned move, where the successor gets that batch.

Any other batch still parts the histories, such as that of a switchover in the old region after the takeover. Undoing those would need the old pages, and was not tried.

## Test
`an_old_region_that_took_no_further_commit_rejoins_although_it_had_drawn_values`, in `crates/sim/tests/regions/times.rs`.
