# The second mends of imports and room

A model tested the fixes of W6600 to W6603, W6605 to W6607, W6700 to W6703 and W7000 on real processes. It found no lost row.

## Finds
| Bug | Kind | Brought by a fix |
|---|---|---|
| [W7301](../bugs/W7301-a-refused-clients-nextval-passes-for-a-setting.md): a refused client's `nextval` has the way back repeat ids | wrong | No |
| [W7300](../bugs/W7300-overlapping-transactions-starve-finish.md): superusers' overlapping transactions starve `--finish` | promise | Yes |
| [W7303](../bugs/W7303-an-aborted-import-leaves-its-triggers.md): an aborted import leaves triggers on the source | promise | Yes |
| [W7302](../bugs/W7302-a-columns-grant-annuls-an-operators-setval.md): a column's grant annuls a `setval` | promise | Yes |

## What held
- `--finish` was interrupted or killed 12 times under eight clients on 150 tables. Both sides ended with exactly the 11,933 confirmed transfers.
- With 1,500 tables the pause took 0.9 s.
- 19 of 23 histories of a sequence gave a free id: on PostgreSQL 15 and 18, and at an ordinary role's first insert. The others are W7301, W7302 and the first two leads.
- Ten sets of settings were imported into a database in use, or refused with a reason.
- 24 sessions on a replica met a frozen writer, with four timeouts. None outlasted its timeout.
- The scripts of W6700 to W6703 passed once each. Nothing else was tried on full disks.

## Leads
- A `setval` followed by a gap in Ledgerline's ids repeats ids, as the guide's rule allows.
- A `setval` to the sequence's present value is not noticed, so a reserved id uses the sequence up.
- Settings that change no answer refuse an import into a database in use: `standard_conforming_strings = true`, and `auto_explain.log_min_duration` without its library.
- In a request of many statements, a timeout during a failover gave `57P03` instead of `57014`.
- By reading, a role's settings for the database still reach a database in use in silence.
- By reading, a tie no longer ends if no node of the zone has twice its journal to spare.
