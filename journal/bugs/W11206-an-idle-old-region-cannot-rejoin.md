# W11206: an old region that took no further commit cannot rejoin

## How it showed
A model testing standby regions promoted a standby over an idle source that was cut off. The source later reported commits that only it had, and refused to rejoin. It had drawn from a sequence earlier in its term.

## Cause
A writer that drains gives its sequences' unused values back, in one more batch. The successor lacked that batch, so the pages really had parted.

## Fix
A writer that stops for a region which has already taken over gives nothing back. It still does in a planned move, where the successor gets that batch.

That left the batch of a switchover or a clean restart after the takeover. Undoing it needs the old pages, and the region's own archive has them. So `rejoin` reads the log from the successor's last batch to the stop.
If that changed nothing but pages of counters, it logs those pages as they were, in the batch with which it begins to follow (`region/src/rewinding.rs`). Any other page refuses, as before, and so does an archive that cannot be read.
`status` still counts such batches as commits that are only here.

## Test
`an_old_region_that_took_no_further_commit_rejoins_although_it_had_drawn_values` and `an_old_region_whose_writer_gave_values_back_after_the_takeover_rejoins`, in `crates/sim/tests/regions/times.rs`.

**One check of the simulator changed with this.** It compared the two regions' pages byte for byte, and a seed in which the old region may now rejoin failed it. A page that is logged afresh has the same cells without the dead space between them, as a clone's has.
So pages of counters are now compared by their tree, level and cells. Every other page is still compared by its bytes.
