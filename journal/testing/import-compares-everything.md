# Testing the fixes of `import`, B12, K221, W13505 and N112

A model read [the new comparison](../import-compares-everything.md) and the fixes beside it, and tried to break them on real processes. Each find showed in every run, of two or more, and passed with its trigger left out.

| Id | Kind | What happens | From a fix |
|---|---|---|---|
| [W14303](../bugs/W14303-a-moved-managed-source-takes-writes-to-a-later-table.md) | loss | A moved managed source takes an application's writes to a later table | No; K207's left it |
| [W14307](../bugs/W14307-a-copy-of-disks-from-before-the-upgrade-consumes-the-slot.md) | loss | A copy of 0.3.0's disks consumes the original's slot | No; B12's left it |
| [W14301](../bugs/W14301-import-dropped-custom-settings-that-began-like-harmless-ones.md) | wrong | A custom setting such as `max_fare.cents` is dropped in silence | The comparison |
| [W14302](../bugs/W14302-finish-passes-changes-that-its-texts-hide.md) | wrong | `--finish` passes changes inside literals, a collation's namesake and an extension's members | Partly the comparison |
| [W14304](../bugs/W14304-return-granted-an-owner-rights-that-it-had-given-up.md) | security | `--return` grants an owner rights that it had given up | K207's |
| [W14306](../bugs/W14306-a-flood-passed-for-a-definers.md) | security | A role without rights still floods a channel | No; N112's left it |
| [W14305](../bugs/W14305-a-stuck-listener-stopped-payments.md) | outage | A stuck listener fails the payments of a role with column grants | N112's |
| [W14300](../bugs/W14300-finish-refused-a-migration-that-both-sides-had.md) | refusal | `--finish` refuses a migration that both sides have had | The comparison |

## What held
- **The mended bugs' scripts:** all 22, and 15 rounds of W13505's script for refills. Its script for an old store was not run.
- **Migrations:** about 42 ordinary ones with hostile names, on PostgreSQL 15 as a superuser and on 18 as a managed login. They ran on both sides, or were copied by either release. Only W14300's were refused.
- **Odd schemas:** 20 ended as on 0.3.0, except that one with a key's triggers disabled is now rightly refused.
- **Settings:** in 21 configurations, apart from W14301, only values that Ledgerline lacks were newly refused. The server's time zone is carried even if the login's own hides it.
- **Later tables:** the event trigger guarded partitions, and tables from `LIKE`, `SELECT INTO` and `DO`. The way back filled them, and `--return` removed the guards.
- **K221:** of 3,024 window frames over `FOR UPDATE`, 12 differ from PostgreSQL 15, with the lock or without. All have `ROWS n FOLLOWING … EXCLUDE TIES`, and in the rows that the model worked out, PostgreSQL's NULL is wrong.
- **B12:** a subscription survives the upgrade from 0.3.0, a restart and a `mv`. A copy does not run it, even at its second start.

## Leads
- A table from `EXPLAIN ANALYZE CREATE TABLE AS`, or one made under `session_replication_role = replica`, got no guard. That was seen once.
- The source's `client_encoding` counts as harmless, though libpq's clients inherit it. A server-wide `default_transaction_read_only` is dropped without a word. Release 0.3.0 treats the server's values alike.
- `timezone = 'localtime'` is now refused, without a hint of `--accept-difference`.
- If `public` is renamed before the copy, `--finish` refuses over `PUBLIC`'s `USAGE`, as 0.3.0 does.
- A second import of a moved source says to send clients to a database that is read-only, as 0.3.0 does.
- A local cluster that is moved and given new ports at once stops its subscriptions.
- By reading: the source parses Ledgerline's text as the owner before owners are compared. And a setting from the server's command line, if the login's own hides it, is taken for the default.
- Kills and stalls between the steps of `--finish` were tried only by the earlier scripts.
