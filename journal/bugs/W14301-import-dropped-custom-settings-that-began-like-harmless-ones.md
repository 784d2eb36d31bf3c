# W14301: `import` dropped custom settings that began like harmless ones

Found by a model testing the fixes of import.

## How it showed
The source's file had `max_fare.cents = 5000`. The import neither carried nor named it, so a routine that capped a fare at 5000 there gave 90000 on Ledgerline. Release 0.3.0 carried it.

## Cause
The new list of harmless settings has patterns such as `max_*` and `log_*`. They were meant for PostgreSQL's own names, and matched an application's too.

## Fix
A star no longer matches a dot, which every custom setting's name has.

## Test
`an_applications_setting_matters_whatever_it_begins_with` in `import/settings.rs` tries every pattern of the list, and `import_definitions.rs` changes such a setting on either side. The Rust tests were written with the fix, and were not run on the old code.
