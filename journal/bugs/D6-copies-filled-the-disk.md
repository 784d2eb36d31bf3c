# D6: a node with its reserve free could not catch up, because eight copies shared that room

## How it showed
A node whose free space was just above its reserve came back after its peers had rewritten their segments. It fetched
several times the volume's size in a minute, was reported as full again and again, and stayed behind.

## Cause
The reserve is one segment, but up to 24 copies started with no look at the room. A copy frees the layers that it replaces
only when it is whole, and one that the disk refuses is thrown away. And the layers that a copy replaces may share their
files with other segments, so that even a whole copy gave back only part of the reserve.

## Fix
A copy claims its bytes before it fetches any, and keeps the claim until it is installed. It waits while the free space does
not cover all claims. One that does not fit even alone fetches nothing, and the disk is reported as full. A merge does not
begin if it would take claimed room. One that is already under way may still cost a copy one try. A node
that is short of room moves the live layers out of any file of which a sixteenth is dead, which needs room for one file only.

## Cost
On a nearly full disk copies run one at a time, and files are rewritten more often.

## Test
`copies_that_do_not_fit_the_disk_together_take_turns`, in `crates/storage/tests/node/copies.rs`, on a simulated disk that
can now be given a capacity, and `a_disk_that_is_short_of_room_gives_back_what_is_dead_in_its_files`, in `disks.rs`.
