# A locale is honoured or refused

**Decision.** A database stores its `LC_CTYPE` and `LC_COLLATE`, each C or `C.UTF-8`. The binder derives a collation for every expression, and chooses
the variant of each built-in for it. The tables are glibc 2.36's, and are frozen. All other locales are refused.

## The problem
`CREATE DATABASE … LOCALE 'C.UTF-8'` was accepted because that locale sorts as C does. Nobody had thought of its letters. A comparison with PostgreSQL
showed `ILIKE 'émile%'` missing `Émile`, and a unique index on `lower(email)` admitting both.

## Where the locale lives
Only the last option was built. The others were rejected by reading the code, and have no figures.

| Option | Verdict |
|---|---|
| In the context that every function is given | Every maker of a context must remember it: workers, index builds, constant folding, apply. It also cannot honour `COLLATE "C"`. |
| Derive collations from the bound query, as views did | That code found a `COLLATE` by its offset in the text. A write through a view mixes expressions from two texts, whose offsets collide. |
| A collation on each expression, and a variant of each built-in | Chosen. A plan holds the function for its locale, so what runs plans did not change. `lower(a)` and `lower(a COLLATE "C")` are different functions, so an index on one never serves the other. It replaced the derivation for views. |

The first version of the field made `Expr` larger, which clippy noticed in `Logical`. The collation is now one byte, taken from the count of nodes.
No timing was taken: the machine was crowded. In the locale C the functions are compiled for that locale alone, and binding does one more test for each node.

A locale with its own order fits the same way: comparisons, sorts and keys would ask the binder for their operands' collation, as `lower` does.
It would be a variant of `Locale`, as would newer tables.

## The tables
The system's libc would let two nodes disagree. Rust's own tables move with the compiler, and are at Unicode 17. So the tables of the standard library and of
`regex-syntax` are cut back to the characters of Unicode 14, with two short lists of characters whose properties have changed since. A test compares both
cases and 13 classes with PostgreSQL 15 on glibc 2.36 for every code point up to U+323AF, and found no difference. Another pins digests of all the tables,
and of those that text search reads.

`regex-automata` finds the edges of words with its own `\w`, which has combining marks where glibc does not. A search for an edge is refused on text with such a character.

## What the generated comparison found
A domain's collation was lost when a column that came from `*` was converted to `text` for a `UNION`. Conversions now carry the collation.
Further probes found that `NULLIF` took only its first operand's collation, and a `FULL JOIN`'s merged column neither side's. The generator now draws both.

## What is left
- In PostgreSQL a routine's variables take the collation of the call's arguments. Bodies here are bound once, so a call with text collated C is refused.
  A value of type `name` is let through in the database's locale, since refusing `audit(current_user)` would stop ordinary triggers.
- Text search keeps Unicode 17's letters in both locales, since stored vectors rest on them.
- The first database is always C.
