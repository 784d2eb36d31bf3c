# W3701: the way back ignores new rows whose keys older rows had

Found by a model testing the last mends of disks, backups and import.

## How it showed
A table was seeded with the keys 1 to 5, which left its sequence unused. On Ledgerline it was emptied, and drew the keys 1 to 3. Back on the source, the next insert failed with 23505.
It worked before W3401's fix. 0.2.0 fails too, as it moves no sequence on the way back.

## Cause
`strays` in `import/sequences.rs` notes values by their sequence alone. `set_sequences` in `import/sequences.sql` then passes over them, even if Ledgerline has drawn them since.

## Fix
None yet, and none was tried. Set such a sequence yourself before you open the source.

## Test
`checks/known-bugs/W3701-the-way-back-ignores-new-rows-with-a-strays-key.py`, which is expected to fail.
