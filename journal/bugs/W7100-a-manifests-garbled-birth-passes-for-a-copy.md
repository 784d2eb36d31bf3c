# W7100: a manifest's garbled birth passes for a copy

Found by a model testing the fix for [W3100](W3100-restore-of-changed-files-is-not-noticed.md), which brought it.

## How it showed
A power cut garbled each manifest's time of birth, as older Btrfs may ([W622](W622-garbled-birth-passed-for-a-copy.md)). That was emulated with `debugfs` on ext4.
Every sound folder passed for a copy, and with one disk dead recovery waited for `vouch`.

## Cause
`Folder::is_overwritten` in `protocol/src/trust/name.rs` believed any birth, and so took the manifest to have been written long after it.

## Fix
A birth from before that of the disk's identity is ignored. One that is garbled to a time within the disk's life still adds doubt.

## Test
`a_manifest_that_was_written_over_shows_a_copy_until_that_is_noted` in `crates/protocol/tests/rules/starting.rs`.
