# A locale is honoured or refused

**Decision.** A database stores its `LC_CTYPE` and `LC_COLLATE`, each C or `C.UTF-8`. The binder derives a collation for every expression, and chooses
the variant of each built-in for it. The tables are glibc 2.36's, and are frozen. Languages came later, and have [an entry of their own](text-order.md).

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

## Routines (W8250)
In PostgreSQL a routine's variables take the collation of the call's arguments. At first a body was bound once, so text collated C was refused, and a `name` was let through
in the database's locale, since refusing `audit(current_user)` would stop ordinary triggers. That was a wrong answer. Polymorphic functions already had a copy for each call's types,
so a call collated C now gets a copy too, and the binder asks each variable for its collation. This also ended the refusals of such text and of `%TYPE`.

## Large patterns (W8251)
Each repeat of `\w` has its own automaton for all of Unicode. So `^[\w.+-]{1,64}@[\w-]{1,255}\.\w{2,63}$` was called invalid, and 32 patterns with `\w{1,255}` took 23 s on a crowded machine
and left 800 MB in one thread's cache. A higher limit would have made both worse. A class is now cut down to ASCII, or to the characters of two bytes, if the text has no others,
and the cache is bounded in bytes. The same 32 patterns then took 1.2 s and 89 MB on `é`. On `日`, where only the bound helps, they left 238 MB.

## What is left
- A user's aggregate refuses text that is collated C, since its support functions are found by oid and have no copy for the call.
- On text with a character beyond U+07FF, a pattern can repeat a class about 330 times, and compiling it cannot be interrupted. Mapping the text to a small alphabet would end both.
- Text search keeps Unicode 17's letters in both locales, since stored vectors rest on them.
- The first database is always C.
