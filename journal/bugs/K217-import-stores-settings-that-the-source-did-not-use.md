# `import` stores settings from the source's files that the source was not using

Found by a model that tried the admitted bugs on real processes.

## How it showed
A source on UTC and `simple` moves to Asia/Tokyo and `english`. A payment changes its day, and a search misses. It needs: an edited file that was not reloaded, or one without the search setting.

## Cause
`Settings::read` in `import/database.rs` trusts `pg_file_settings`.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K217-import-stores-settings-that-the-source-did-not-use.py) is expected to fail.
