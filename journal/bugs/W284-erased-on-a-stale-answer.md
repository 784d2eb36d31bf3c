# W284: a condemned disk was erased on the word of a copy that had since been lost

## How it showed
It was found by reading the fix of [W280](W280-last-sound-copy-erased-on-the-word-of-damaged-ones.md), and reproduced on simulated disks.
A condemned disk waited for three other copies, and only one was up. That one answered, and was then damaged or wiped. When the others returned, all
with known damage, the condemned disk's files were erased, and the last sound copy with them.

## Cause
An answer was kept for as long as the wait lasted, which may be days, and a node that had answered was not asked again.

## Fix
All answers are forgotten every eight rounds of questions, which is about eight seconds, or longer in a fleet of over a hundred nodes.
Forgetting can only prolong the wait.

## Cost
The three copies must answer within the same eight rounds. The wait can end a round later, and a waiting node asks every voter of its groups
once in eight rounds. A copy that is lost in the seconds after its answer still counts, as one that is lost just after the erasure would.

## Test
`a_condemned_disk_is_not_erased_on_the_word_of_a_copy_that_has_since_been_lost`, in `crates/storage/tests/node/disks.rs`.
