# D11: `journal_mb` above 2048 panicked every new storage node

## How it showed
With `journal_mb = 4096`, each storage node that had an empty folder panicked as it started.

## Cause
The configuration refused only zero, and the node asserts that a journal is at most 2 GB.

## Fix
The configuration and the flags refuse a larger value, by the same constant that the node uses.

## Test
A case of `a_mistake_is_reported_with_its_line_and_its_fix`, in `crates/ledgerline/src/config/file.rs`.
