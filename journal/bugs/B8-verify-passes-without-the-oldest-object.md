# B8: `--verify` passed without the oldest object

A model testing backups found it.

## How it showed
A group's first run was deleted. Moments within the retention could not be restored, and `--verify` exited with 0.

## Cause
Nothing recorded how far expiry had come, so a loss at the old end looked like it.

## Fix
Collection records its horizon before it deletes, and `--verify` wants every group from there on. That covers the oldest
base too. An archive of 0.2.0 gets its first record from its oldest window, so an earlier loss stays unseen. It costs a
collection three requests.

## Test
`no_layer_can_go_unreported_if_that_shortens_the_window` in `crates/archive/tests/archive/expiry.rs`.
