# K226: an empty file in the archive stops the cluster

## How it showed
The manual admitted it, and a model checking such admissions showed it. It made one empty file in an encrypted archive, without the key, and a cluster that had never had a standby stopped writing.

## Cause
A claim was only a name.

## Fix
Claims and handovers are sealed, as manifests are, and a volume ignores those that do not open.

The claims of 0.3.0 are blank, and an old region that is upgraded while it is down must still honour them. So blank claims count until the volume first sees that no standby of 0.3.0 has announced itself for two hours.
It then seals the list of those that it has, and takes no others. A new cluster does so in its first round.

An archive without a key has only checksums, which anybody can compute. Whoever may delete from an archive can also remove the list, as they could the backup.

## Test
`what_was_not_made_with_the_key_neither_stops_the_volume_nor_blocks_a_handover` and `blank_claims_count_if_they_came_before_the_upgrade_or_while_an_old_standby_follows`, in `crates/archive/tests/archive/handovers.rs`.
They use calls that the old code lacks, so only the finder's script was seen to fail on that.
