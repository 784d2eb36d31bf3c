# The mends of import and subscriptions

A model that had not written them tested the mends of L1 to L4, L6, L7, L19, Y2 to Y4, Y8, Y16, Y18 and Y19, with PostgreSQL 15 and 18 as sources. Each find's entry in `journal/bugs` has its cause.

| Id | Kind and promise | What went wrong | Seen | Control | In 0.2.0 | State |
|---|---|---|---|---|---|---|
| W1702 | Wrong rows, P236 | `--finish` passed a parent whose partition had been attached or dropped on the source only | 6 of 6 | The same DDL on both sides | Yes | Mended |
| W1700 | Rights, P234 | An import shut out the users of a database in use, took it from its owner, or opened it to `PUBLIC` | 3 of 3 | Default grants | No | Mended |
| W1701 | Refusal, P235 | A password that is given as the first import asks bars the second database | 3 of 3 | No password is given | No | Open |
| W1703 | Refusal, P235 | After an import by 0.2.0, a setting with capitals in its name barred the second database | 1 of 1 | Both imports by the new program | No | Mended |
| W1704 | Refusal, P235 | A column named `system_user` makes PostgreSQL 15's dump unreadable | 2 of 2 | Another name | Yes | Open |

## What held
- 24 interruptions of a stream under load, half on each version: crashes and restarts of the source, ended senders, switchovers, refreshes and changed publications. A keyless table had the same count and sum at the end.
- A crash of the source just after the last transaction's table and column had been dropped.
- A subscription by a role that is no superuser, also with `CONNECTION LIMIT 1`. `import` refuses such a role, as 0.2.0 does.
- Repeated calls, a table added late, and further databases with ten kinds of role setting, `VALID UNTIL` and `ALTER ROLE ALL`.
- On 18: two imports at once with two ways back, and views under views, functions, checks, policies and materialized views.
- An import begun by 0.2.0, repeated by the new command, taken through restarts as new, old and new, and finished. Subscriptions in both directions between the two versions, through three switchovers.

## Tests and promises
No test of 0.2.0 was loosened: two helpers became visible, and one format was added. The manual's new refusals narrow P235, and W1701 is their cost.

## Not tried, and leads
- One cluster with nodes of both versions, a standby as the source, and failover slots on 18.
- A source that `--finish` has closed is imported again with its `CONNECTION LIMIT 0`, beside the read-only setting that 0.2.0 also copied.
- An ordinary role may be given a database that has functions but no relations, or the empty `ledgerline`, whose settings then apply to the operator's sessions.
- The source's database settings are applied to a database in use, as in 0.2.0.
