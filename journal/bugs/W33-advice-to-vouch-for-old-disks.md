# W33: recovery advised vouching for disks that it knew to be old, when the others would do

## How it showed
In a simulator seed all six nodes answered. Two were below their local marks, and two others had merely lost power. Recovery waited, and
offered only to put the right disks back, or to vouch for all four and "go on without the commits that they may lack". A true word for the
two sound ones was enough, and lost nothing.

## Cause
A group that waited was blamed on its old disks whenever it had any.

## Fix
It is blamed on them only if fewer than three other copies answer. Otherwise the advice names just the doubtful disks.

## Cost
None. The wait itself remains, since recovery allows for two old disks that nobody noticed beside any number that were noticed.

## Test
`no_word_is_asked_for_an_old_disk_when_the_others_would_do`, in `crates/protocol/tests/rules/doubting.rs`.
