# `import` stores settings from the source's files that the source was not using

Found by a model that tried the admitted bugs on real processes.

## How it showed
A source on UTC and `simple` moves to Asia/Tokyo and `english`. A payment changes its day, and a search misses. It needs: an edited file that was not reloaded, or one without the search setting.

## Cause
`Settings::read` in `import/database.rs` trusts `pg_file_settings`.

## Fix
The values come from a new session that sets nothing, so they are those in use, defaults included. The files are read only for the names of custom settings, and for a value that the login's own setting hides. In that case a file that is newer than the server's last reload stops the call.
Two older tests used `ALTER SYSTEM` without a reload, and so expected the bug. They reload now.

## Test
`the_settings_are_those_that_the_source_uses_and_a_locale_that_formats_otherwise_is_refused` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
