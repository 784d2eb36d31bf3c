# The fixes of collations and of groups' times

A model that had not written the code tried a76c8311 on real processes, with four cores of a busy machine. It found [W13900](../bugs/W13900-a-repaired-update-came-after-its-next-calls-now.md), [W13901](../bugs/W13901-an-earlier-view-kept-its-lost-collation.md), [W13902](../bugs/W13902-accept-loss-hung-on-a-slot.md).

## What held
- **The bugs' own scripts:** 26 are ok: W11500-W11505, W12300, K213-K216, K220, K221, K229, W12103, W11803, M112, W13400, W13401, W13403-W13405, W13600-W13602, and W13402's replacement.
  W13402's original is UNDECIDED (`40001`). W13603 is BROKEN on a76c8311, but its fix (51557386) is not in that program, so that fix is untested.
- **Collations:** 810 queries (214 expressions in three places, and 168 recursive queries) all equal PostgreSQL 15's with ICU. 0.3.0 differs in 193. The 30 answers of `42P21` are PostgreSQL's too.
- **A stopped upgrade:** 1,540 statements before and after, over the indexes and views of those expressions, stored recursive queries and defaults on the built-in `uuidv7()`. Only W13901 and the fix's intended changes of order showed. `verify` was clean.
- **Windows over locks and volatile functions:** 300 generated queries equal PostgreSQL's. About 120 statements on enums, views' defaults, catalog cursors, `DateStyle` and samples gave only the leads below.
- **`COPY` headers:** 32 of 32 equal PostgreSQL's. **Stored zones:** 13 of 14 spellings log in as there; `ALTER ROLE … SET TIME ZONE INTERVAL …` gets `22023`. **Sequences near their bounds:** 736 draws through 8 kills, no repeat.
- **Groups:** 13 other places for a lock in a write were equal under `always`, `off` and PostgreSQL. 7 other forms of W13601 kept the order of commits in 121,892 ids and times.
- **import:** two servers' md5 logins are refused as namesakes; three databases of one managed server import and finish; a recreated namesake is refused by `--accept-loss`, and the right database is closed.
  It opened the source within 12 s in six kinds of loss where the writer took no logins.

## Leads
- **W13404's timeout may have no test.** Its script also kills the metadata node. By the code `target.cluster` is then `None` and no closing is tried: in such a run of mine the command ended in 2 s, not 10. With that node alive I never got a writer that could not commit.
- A new refusal: the owner of a table from 0.3.0 whose `CHECK` has `'adm'::regrole` gets `0A000` from `ALTER COLUMN … TYPE` (seen). Renames, `LIKE` and new partitions work. PostgreSQL refuses such a check at the start.
- K214: `RETURNS timestamptz RETURN 'now'` gave the present on 0.3.0, and is now silently frozen at creation (seen), so presumably also by a restore. PostgreSQL refuses `RETURN '…'` for dates and times with `42P13`.
  A literal for a one-field composite, which 0.3.0 took, now gets `22P02` (seen).
- K215: a warm PL/pgSQL statement and an inlined SQL function follow a label's name after a rename, while PostgreSQL's warm session keeps the label (seen; as in 0.3.0). A scroll cursor keeps old names in a row cast to text.
- K213: `DEFAULT NULL` on a domain over `varchar(5)` counts as a default through a view in PostgreSQL, and not here (seen; as in 0.3.0).
- W13405: a superuser's sessions still get UTC, so an application that logs in as one still stores other times. `verify` does name it.
- W13402: by the code, one node that never returns keeps the wire at 12, and so a differing index's table unwritable. Not run.
- K229, M112, W13401 and W13405 had little more than a reading and their own scripts. No rolling upgrade was run beyond W13402's.
