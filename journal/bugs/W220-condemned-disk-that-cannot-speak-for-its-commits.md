# W220: a condemned disk that cannot speak for its commits is erased (open)

## How it showed
In the simulator, four disks and the metadata were put back to copies from before a commit, and the other two disks had never had it.
The volume opened without the commit, which is V9. One right disk was then put back, with the only copy that was left.
It was given up with no alarm if it had stopped just after the commit, or if one bit of its identity file was wrong.

## Cause
A condemned disk is kept only for the slices that it [knows to be durable](W111-right-disk-condemned-after-an-old-copy.md).
It learns that after the client does, and writes it down later still. A disk that cannot be loaded is taken to hold nothing.

## Fix
There is none yet. In the first case the disk holds just what any disk holds after a failover has annulled a batch that was never
acknowledged, so an alarm would often be false. In the second, the parts that are whole could be read for their durable point, or a
damaged disk could be kept until an operator lets it go, which would end repair without one. Neither has been tried.

## Cost
Nothing has changed.

## Test
`a_condemned_disk_is_kept_for_a_commit_that_it_does_not_know_to_be_durable` and `a_damaged_disk_is_kept_while_no_other_copy_has_its_commits`
in `crates/sim/tests/scenarios/disks.rs` are expected to fail. The same story passes with a whole disk that ran for three seconds longer.
