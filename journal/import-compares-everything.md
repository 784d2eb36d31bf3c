# `import` compares everything, and leaves out by name

`import` now takes whole rows of the source's catalogs and every setting of a session, and refuses each difference by its name. Only named lists are left out.

## The problem
It used to compare a list of properties, and a list of settings. Testers found a rule, a collation, three locale settings and a provider that were on neither.
It also compared each side only with its own past. So a change on Ledgerline alone passed, and so did two different changes of one object.

## The options
| Option | Outcome |
|---|---|
| Lengthen the lists | Rejected. The next property would be missed too |
| Compare two runs of `pg_dump` | Not built. It would run in the pause, it omits changes to built-in objects, and its text for views differs between the sides |
| Take each catalog row as `jsonb`, and subtract | Chosen. A column that nobody knows of is compared. A catalog that nobody knows of is searched for users' rows |

We expected many false differences from comparing the sides directly. A trial on 327 objects of the tests' schemas, against PostgreSQL 15 and 18, found none among plain properties, constraints and indexes.
So the copy itself is compared before it commits, and `--check` tells what a dump would lose in silence.

## Two spellings of one query
Ledgerline prints views, policies and SQL bodies much as they were written, and PostgreSQL prints them with every cast. We first meant to have Ledgerline spell both anew, but it keeps the casts that it is given.
So the source does it, in a temporary view or routine that is rolled back. `EXPLAIN` would need no DDL, but it runs users' immutable functions as the login. We then thought that a mere definition runs nothing, but an array's literal runs its domain's check, so a `SECURITY DEFINER` routine of the object's owner makes it.
One round was not enough either, as PostgreSQL spells its own text for `IN` otherwise once more. Pairs that are found alike are remembered, so the pause asks nothing.

## Settings
PostgreSQL's own categories would have made a short list of harmless ones, but `pg_settings` translates them. So the list has names and prefixes, and only settings that a session could set are looked at.

## What a tester found
[The test](testing/import-compares-everything.md) found the faults where SQL or names were handled as plain text: a prefix that matched custom settings, and replacements that reached into literals. Our trial had also lacked indexes on expressions that the sides print differently.

## Costs
- A deliberate difference on Ledgerline, such as a ported routine, used to pass. It now needs `--accept-difference`, and so does an event trigger that the source got after the copy.
- From PostgreSQL 17 on, a partition that is added during the import needs the default that stands for its parent's identity.
- The pause reads wider rows. With 1,000 tables of ten columns, the two queries took 1.7 s on Ledgerline and 0.7 s on PostgreSQL 15, once each on a crowded machine. One of the two that they replace took 0.5 s and 0.3 s.
- Not compared yet: grants on built-in objects that change after the copy, and definitions at `--return`.
