# W251: layers were erased on the word of half a journal

## How it showed
In the simulator the volume opened on old copies, without a commit. The right disk was then put back with a damaged manifest, and with all but the
start of its journal damaged too. Its layers had the only copy of the commit, and were erased with no alarm.

## Cause
Any one whole frame was taken to say [how far the disk went](W220-condemned-disk-that-cannot-speak-for-its-commits.md). But only the manifest shows that
a journal has lost its end, and the frames that were left were from before the commit.

## Fix
A disk that has layers and no manifest is erased only if its history is the volume's and no later epoch has been claimed. The writer that made the layers
durable then still runs, so the volume has them. Otherwise the files are set aside.

At first such layers still made way if repair needed their room. [They no longer do](W365-last-copy-erased-for-room.md).

## Cost
A disk whose manifest is damaged is set aside, and not erased, if the writer has changed since it last ran.

## Test
`layers_are_not_erased_on_the_word_of_a_journal_that_has_lost_its_end` in `crates/sim/tests/scenarios/disks.rs`.
`layers_do_not_make_room_on_the_word_of_a_journal_that_has_lost_its_end`, beside it, fills the disk as well.
