# N103: Metadata from before the upgrade to 0.2.0 is not reliably refused

Found by a model reading the project's records.

## How it showed
Metadata from before the upgrade to 0.2.0 is not reliably refused. It has no generation, so it is refused "only if a node that saw a later change answers". That reopens V2 for such snapshots, and the watch that guarded 0.1.0 is gone.
Recorded: `CHANGELOG.md`, step 4 of the upgrade. Cure: "discard the older ones".

## Cause
0.1.0 changed voters without witnesses, so only three of a group's former voters may know that a copy of its metadata is old. Recovery went on from such a copy as from any other,
with five replies and an empty disk.

## Fix
**Such metadata opens once every known storage node has answered, and otherwise only after `vouch`** (`protocol/src/recovery/unwitnessed.rs`).
Only 0.1.0 wrote `store_mark`, so that field marks it. The known nodes are those in its layout, those that have registered, and those in the cluster's file.

| Rule | Outcome |
|---|---|
| Every voter answers on its own disk | Loses commits. Three voters were stopped when they were replaced, and the other three are put back with the metadata. All six then agree, and only the spares have the later commits. |
| Always wait for `vouch` | Built first, and safe. But a stored volume must open unaided. |
| Every known node answers | **Chosen.** The spares are in the cluster's file, so the volume stays closed, whether they then start or not. |

**One case is open.** If the cluster's file is put back too, or the nodes are started with flags, nothing names the spares until they start. The restored site is then a whole
cluster of 0.1.0, which no rule can tell from an upgrade. It opened with one of three acknowledged rows. Metadata of later releases has the same limit, at four disks.

## Cost
An upgrade straight from 0.1.0 needs `vouch` if a storage node is away, or if the file lists one that the metadata lacks.

## Test
The three tests of `metadata_from_before_there_were_witnesses` in `crates/protocol/tests/rules/witnessing.rs`. The samples of 0.1.0 open with no command.
`checks/known-bugs/N103-metadata-from-before-the-upgrade.py` puts the file back too, and is expected to fail. Its control keeps the file.

## Weighed again
An upgrade from 0.1.0 is no failure, and happens once, with an operator at hand. So the rule that was built first is back: such metadata opens only after `vouch`. That closes the open case.
A cluster that reaches its embedded store over loopback keeps the roll call, since it has one machine, and no spare can be anywhere else. So `ledgerline up` and the pinned samples still open unaided.

The cost is one command in every other upgrade from 0.1.0. `metadata_from_before_there_were_witnesses_needs_an_operators_word_if_it_may_lack_a_node` has the case in which nothing names the spare. The script passes, and is deleted.
