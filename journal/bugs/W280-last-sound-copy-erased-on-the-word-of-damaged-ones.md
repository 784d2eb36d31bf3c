# W280: a condemned disk was erased on the word of copies that knew they were damaged

## How it showed
It was found by reading, and reproduced on simulated disks. One disk was condemned, with sound layers. The other five copies of a group each
had damage that parity could not mend, and had reported it. The condemned disk's files were erased all the same, and the last sound copy with them.

## Cause
A disk is given up once three other copies answer and one of them has its slices. They answered with their complete points, which a damaged layer does not lower.

## Fix
A node that describes itself now gives each segment's complete point only as far as its first damaged layer. So one of the others must have all
of the disk's slices, with no known damage among them.

## Cost
If all the other copies of a group that answer are damaged, a condemned node stays down, with its folder untouched, until one has been repaired. If none can be,
an operator has to move its files away.

Damage that nobody has read yet is still unknown, and holds back no erasure. That breaks no promise. A commit is on four disks, and the erased one
is only one of them. So the erasure loses it only if the other three are lost or damaged too, which makes four, and P1 covers three.
Answers that had gone stale were [W284](W284-erased-on-a-stale-answer.md).

## Test
`a_condemned_disk_keeps_its_files_while_every_other_copy_is_damaged`, in `crates/storage/tests/node/disks.rs`.
