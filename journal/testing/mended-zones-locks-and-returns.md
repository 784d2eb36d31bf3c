# The fixes of time zones, locks and `import`

A model that had not written the code tried 169a3c2a on real processes, with four cores of a busy machine. It found [W13400](../bugs/W13400-a-hidden-password-passed-for-none.md), [W13401](../bugs/W13401-an-insert-took-a-live-rows-entry.md), [W13402](../bugs/W13402-a-rebuild-misled-the-last-release.md), [W13403](../bugs/W13403-accept-loss-closed-a-namesake.md), [W13404](../bugs/W13404-accept-loss-hung-on-a-writer-that-cannot-commit.md), [W13405](../bugs/W13405-a-stored-zone-became-utc.md), [W13406](../bugs/W13406-the-manual-rolled-from-0.2.0.md).

## What held
- **The bugs' own scripts:** 20 of 20 pass, W13106 and W13114 among them.
- **Locks (W11703):** about 24,000 random transactions in ten mixes of table, advisory and row locks, upgrades, increments and timeouts: no two holders, no missed deadlock, no deadlock in the four ordered mixes, no lost increment. Waits were as on 0.3.0.
  With 2,998 waiters in each of six kinds of queue, logins took 0.03 s at most, a deadlock through the queue was broken within 0.06 s, and the queue drained within 0.7 s. 200 advisory waiters were served in order.
- **M116, with a sound function:** 4,000 generated statements equal to PostgreSQL's; duplicates refused in inserts of up to 250,000 rows and in `COPY`; 19,800 concurrent statements at three isolation levels with no duplicate.
- **From 0.3.0, rolling, under load:** eight switchovers between the releases, DDL, copies of a template and a kill. 4,935 upserts, none lost or repeated; the longest gap was 1.0 s; indexes came back into use; `verify` was clean. An old node was refused afterwards.
- **From 0.2.0, stopped:** it opened, and the zone index was right.
- **K208:** no false refusal of `--return` over 42 column types, from PostgreSQL 15 and a managed 18.

## Leads
- After the upgrade, a table partitioned by `(at AT TIME ZONE …)::date` hides rows from pruned queries (seen: 0 of 1). `verify` names them and the journal admits it, but upgrade.md does not mention time zones.
- A stored literal with a zone's name is read again under the new rules, so a `CHECK` or an index's predicate moves by an hour (seen). PostgreSQL fixes the instant when the object is made.
- Two managed servers restored from one snapshot share `system_identifier` and OIDs, so W11908's origins would be equal. Not run.
- `Import::clean_up` drops the subscription without its turn, so a stalled `--abort` could drop a later import's. Not run.
- `printable` lets bidirectional overrides and U+2028 through. Not run.
- K227, W11603, W11801, W11802, W11806, W11807, W11812, W11909 and W13106 had only a reading and their own scripts.
