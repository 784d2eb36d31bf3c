# The gate for upgrades, tried with the old programs

A model that did not write [the gate](../upgrade-gate.md) upgraded real volumes of f064343c (0.1.0), 9a1d0d8e (0.2.0) and 24123688. The machine was crowded.

## What held
| Tried | Outcome |
|---|---|
| A volume of each build, stopped cleanly or killed under inserts, and opened with `up` | In all six, every table had the same rows, and none of 2,753 acknowledged inserts was lost. Slots kept their changes and positions. |
| Unique, partial, GIN and partitioned indexes on mended functions, two of 40,000 rows, with searches and duplicates from the first moment | No search was wrong, and no duplicate went in. Writes to a table with an outdated unique index waited up to 11.4 s. |
| A unique index on `lower(email)` | Its table took every write. The slowest took 1.1 s. |
| An index that now has duplicates, and one that needs a session's setting | Writes got `55000`, `verify` named only those two, and the cures in the hint worked. |
| A database with `ledgerline.closed_by` | It stayed closed, and its outdated index came back into use. |
| Each old program on the upgraded volume | It refused logins. The new one then found the same rows. |
| Read-only and full restores of a killed 0.2.0's archive, and a stopped 24123688's | The tables and searches were right. The killed one's archive ended 41 inserts early, as it is written after the commit. |
| Two loaded upgrades from 24123688, with the database nodes before and after storage. The first new writer was killed, and an old node took over. | Commits stopped until the old nodes were restarted, as the manual says. The 7,402 transfers, the slot and both subscriptions agreed afterwards. |
| `checks/upgrade/from_release.py` from 0.2.0, with its slot, subscriptions and restores | It passed, with 14,603 transfers. |

## What broke
- A rule that waits only for the voters of 0.1.0's metadata loses commits, so recovery waits for every known node ([N103](../bugs/N103-metadata-from-before-the-upgrade.md)).
- Wire 12 could come before the catalog's version ([W8050](../bugs/W8050-new-blocks-before-the-catalogs-version.md)).
- A new dump can restore a writable view as read-only ([W8051](../bugs/W8051-a-writable-view-restores-as-read-only.md)).
- On the four volumes with a directory archive, `up` without `--archive` waited until `init-archive` was run, even after a clean stop.

## Not tried
Archives on S3. The model check and the simulator were not run on the new rule for 0.1.0's metadata, since neither makes such metadata.
