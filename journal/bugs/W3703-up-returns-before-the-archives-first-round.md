# W3703: `up` returns before the archive's first round

Found by a model testing the last mends of disks, backups and import.

## How it showed
With an archive and no replica, `up --detach` returned in under 5 s, and `status` said degraded for about a second. W3003's fix left this, and 0.2.0 has it too.

## Cause
`Status::awaits_survey` in `ledgerline/src/status/mod.rs` looks for one problem's text. `problems` in `status/archive.rs` leaves that out while it says that the writer has yet to add to the archive.

## Fix
None yet, and none was tried. `up` should wait for the first round too.

## Test
`checks/known-bugs/W3703-up-returns-before-the-archives-first-round.py`, which is expected to fail. It is undecided if every start takes over 5 s.
