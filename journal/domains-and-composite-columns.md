# Domains, composite columns and bit strings

**Decision.** A domain is a type of its own, whose constraints are tested where a value gains the type. A stored record has
only its values, and a change of fields rewrites its tables. A bit string is held as text. An unlogged table is logged.
The options below were weighed by reading the code. Only the chosen ones were built, and none was timed.

**The problem.** A realistic ledger schema failed on `CREATE DOMAIN`, and the River job queue needs unlogged tables and `bit`.

## Domains
| Option | Verdict |
|---|---|
| A column keeps its base type, with the domain's checks as table checks | It serves only columns. Overloads, arrays, parameters and `pg_typeof` need a type |
| A cast becomes `Let` around a `CASE` | `Let` has one operand, so a check with a `CASE x WHEN` or a `NULLIF` of its own would hide `VALUE` |
| A node with its own rules, each over a row of one value | Chosen. The same rules reach into arrays and records, and may call functions |

Rules are bound from the catalog and are no part of `Type`, so `ALTER DOMAIN` outdates plans as any DDL does. A writer with an
old snapshot has the old rules, and so fails with 40001.

PL/pgSQL's assignment cannot wait, and a check can. Making it a future would tax every routine. So an assignment to a domain is
noted with the variable's earlier value, and is tested after its step. `SELECT … INTO` a row variable converts before it assigns,
and at first slipped past that; the comparison with PostgreSQL found it.

## Composite columns
| Option | Verdict |
|---|---|
| The form of spill files | It repeats each field's name and type, and an enum's labels, in every row |
| Values by column id, as a table's row has them | `ALTER TYPE` would be instant for rows. But equal values must have equal keys, so indexes need rebuilding anyway, and a spilled record has lost its ids |
| Values by position, and a rewrite | Chosen. There is one rule, in the one place where a relation is saved |

The cost is that `ADD ATTRIBUTE` takes as long as a rewrite, where PostgreSQL's is instant.

A wrong guess: routines took a lone record column for their whole result, which was safe only while no field could be a record.
A set of a type with one composite field then lost a level of nesting.

## Bit strings
Digits sort as the bits do, so text gives order, hashing, keys and output with no new kind of value. It takes eight times the
room of packed bits, which matters little for masks and much for large bitmaps.

## Unlogged tables
The flag is kept, and not ignored, because dumps and schema-diff tools read it, and because `FOR ALL TABLES` must leave such a
table out: an update of one without a replica identity would otherwise begin to fail.
