# D1: one hot page under an old snapshot exhausted every copy's memory

## How it showed
While a snapshot was open, a table of three rows was updated until 400 MB of log had gone to its one page. The storage
nodes grew by two to three bytes for each byte of that log. With 1 GB each, all six aborted, and did so again after every
restart, as they began the same merge.

## Cause
A merge gathered all of one page's records in memory, and buffered all of them again before it wrote any. It also kept
only the newest image above the floor, so a read at another old snapshot fetched every record since the floor at once.

## Fix
A merge takes at most 256 KB of a page at a time. A page with more goes through `background/fold/history.rs`, which reads
it as it is at the floor, and then passes on the later records piece by piece, with an image after every 256 KB. A read
starts from the nearest image, and fetches and applies 64 blocks at a time. Listing changed pages goes in pieces too, and
the pages that wait for a read in a merge are bounded by their bytes. A flush still takes a page whole, but the journal's
size bounds that.

## Cost
The images add about 3% to such a history. A merge applies each of its records, where before it only moved most of them.
The format is the same.

## Test
`a_long_history_is_merged_and_folded_in_little_memory` and `a_read_anywhere_in_a_long_history_takes_little_of_it`, in
`crates/storage/tests/node/hot_pages.rs`.

A merge that cannot read the page, as a layer below is damaged, starts it from one of its inputs' images and drops the records
before that. It must then raise the fold point, or a read before the image gets an earlier page:
`a_read_before_the_image_that_a_merge_kept_above_a_damaged_layer_is_too_old` shows this. In `chaos.rs`,
`the_same_holds_at_every_old_point_while_snapshots_keep_long_histories` puts most pages through this code, under random faults.
