# Testing the closed source's triggers and the copied settings

A model read the fixes of N130 and W6100 to W6110, and tried them on real processes with PostgreSQL 15 and 18. No acknowledged commit was lost. The finds follow, worst first.

| Id | Kind | What happens | Shown on | From a fix |
|---|---|---|---|---|
| [W6603](../bugs/W6603-an-import-changes-the-time-zone-of-a-database-in-use.md) | wrong | An import gives a database in use the source server's time zone and order of dates | 15, 18 | W6103's |
| [W6601](../bugs/W6601-the-way-back-skips-the-sequence-of-a-newer-column.md) | wrong | The way back skips the sequence of a column that was added after the move | 15, 18 | No; W6107's left it |
| [W6605](../bugs/W6605-finish-cannot-be-repeated-on-a-source-with-many-tables.md) | promise | With thousands of tables the triggers stay, and then `--finish` cannot be repeated | 15 | N130's |
| [W6606](../bugs/W6606-finish-deadlocks-with-superusers-clients.md) | promise | `--finish` deadlocks with superusers' clients, often until the pause's limit | 15, 18 | N130's |
| [W6600](../bugs/W6600-the-way-back-overrides-an-operators-setval.md) | promise | The opening overrides `setval(…, false)` and `RESTART` | 15, 18 | W6106's |
| [W6607](../bugs/W6607-an-interrupted-finish-leaves-the-sources-tables-locked.md) | promise | An interrupted `--finish` leaves tables locked | 15, 18 | N130's |
| [W6602](../bugs/W6602-an-unused-line-of-the-sources-settings-stops-an-import.md) | promise | A line for a library that is not loaded stops the import | 15, 18 | W6103's |
| [W6604](../bugs/W6604-a-tables-dump-from-the-closed-source-does-not-restore.md) | promise, slight | One table's dump from the closed source does not restore | 15, 18 | N130's |

## What held
- **The guide,** to the return: 14 moves on both versions, with seven configuration files, partitions, two extensions, a materialized view and another publication.
- **Settings:** `--check` on 44 lines of `postgresql.conf`. It refused 13. Apart from W6602, each changes a statement's meaning. One is `datestyle = 'iso, ymd'`, which `initdb` writes for some locales.
- **Interruptions:** 24 signals early in the pause, half of them kills, and `--abort` after a kill. The source opened each time, with no trigger left.
- **A superuser's clients:** eight wrote through the pause, and both sides had the same 1,031 rows.
- **The way back** with a newer partition and table, `TRUNCATE … RESTART IDENTITY` and a subscriber of the source, on both versions. The opening of 0.2.0 works, also for an ordinary role at `SERIALIZABLE`.
- **Imports that 0.2.0 had begun** were finished, on both versions.
- **7,000 tables** moved with a pause of 6 s, on a loaded machine.

## Leads
- An event trigger that writes to a table would meet the triggers. It was not reached, as `--finish` refuses a source that alone has its function.
- `pg_file_settings` shows lines that are not in effect. After a reload that had failed, the import stored a time zone that the source did not use.
- A source whose files lack `default_text_search_config` uses `simple`, and Ledgerline `english`.
- An import that an earlier release began never gets the server's settings.
- `renew` may record a pair while Ledgerline is one migration ahead. If the servers print the definition differently, `--finish` would then refuse it wrongly.
- A table that is newer than the move has no trigger of either kind.
