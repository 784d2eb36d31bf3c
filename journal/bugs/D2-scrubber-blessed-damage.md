# D2: the scrubber wrote new parity over bad bytes, and copies spread them

## How it showed
One disk got bad blocks in layer files that had also lost their parity. After two restarts the scrubber found
nothing, and `status` said healthy. The other five disks were then replaced one at a time. Some groups ended up
damaged on all six, and reading the table gave `58030`.

## Cause
The scrubber made a lost parity record again whatever its check of the layers had found, and it made that check only
once for a file, perhaps hours before it reached a stripe. The only trace of the damage was a flag in memory. From then
on parity vouched for the bad bytes, both to the scrubber and to a copy's source, and a copy checked only the directory
of each layer that it received.

## Fix
`Layer::check_bytes` holds bytes that are already in memory against the checksums of the blocks that they belong to.
A record is made only from bytes that have passed, so a damaged stripe stays without one and is found again by every pass.
The scrubber checks every stripe in this way, and a source every chunk that it gives, even if parity
agrees, which finds damage that an earlier build has blessed. A copy reads back all its blocks before it is installed.

## Cost
A copy reads its file once more, from end to end, before it counts, so rebuilding a large segment takes longer by that
read. The scrubber and a source compute two checksums of each byte in place of one, and read the index pages that name it.

## Test
In `crates/storage/tests/node`: `damage_without_parity_is_found_again_after_every_restart`,
`a_block_that_goes_bad_while_parity_is_being_made_again_is_found`, `the_scrubber_finds_a_bad_block_that_parity_vouches_for`,
`a_bad_block_that_parity_vouches_for_is_not_copied` and `a_copy_that_arrives_with_bad_blocks_is_not_installed`.
