# W3703: `up` returns before the archive's first round

Found by a model testing the last mends of disks, backups and import.

## How it showed
With an archive and no replica, `up --detach` returned in under 5 s, and `status` said degraded for about a second. W3003's fix left this, and 0.2.0 has it too.

## Cause
`Status::awaits_survey` in `ledgerline/src/status/mod.rs` looks for one problem's text. `problems` in `status/archive.rs` leaves that out while it says that the writer has yet to add to the archive.

## Fix
`up` goes by the archive's state, and not by a problem's text. It waits, for 5 s at most, until there is a survey and no gap.

## Test
`up_waits_for_the_archives_first_round_though_there_is_no_replica` in `crates/ledgerline/tests/cluster/backups.rs`. It shows nothing on a machine where `up` takes over 5 s.
