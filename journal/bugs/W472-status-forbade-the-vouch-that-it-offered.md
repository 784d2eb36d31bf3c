# W472: `status` forbade the `vouch` that it offered for copied folders

## How it showed
A stopped cluster's folders were moved by copying, and one node was lost. `status` said that several folders "were put back from copies", and in the same
sentence offered `vouch` only if "none of the following disks was put back to a copy". An operator who kept to that could never open the volume, though the word was safe.

## Cause
The wait of [W470](W470-three-copied-folders-lost-commits.md) shared its condition with the waits for disks that are not known to be copies.

## Fix
When all six are needed, the condition is that no disk was put back to a copy from before the cluster last stopped, as the runbook has it (`protocol/src/status.rs`).

## Cost
None.

## Test
`copied_folders_need_all_six_only_until_a_writer_has_checked_them`, in `crates/protocol/tests/rules/doubting.rs`.
