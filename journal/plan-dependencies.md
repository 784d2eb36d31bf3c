# A plan records its look-ups, and is checked by repeating them

**Not in the product.** It gains nothing without DDL, and replaces the check of plans on which three wrong answers were since mended. The code is in commit 75bfca7.

**Decision.** The catalog's accessors note what a compilation asks of them. When a session meets another catalog,
each plan that it runs asks the same questions again, and is compiled afresh only if an answer differs.

**Problem.** A plan was good for one version of the catalog, so any DDL had every session compile every statement and
routine again. A session with a temporary schema shared no plan with any other.

| Option | Against |
|---|---|
| Use the list of objects that the binder keeps for dependencies | It lacks the names that were not found, the roles behind a privilege, and the children of a table. Each omission is a wrong answer |
| Send invalidations, as PostgreSQL does | Caches are kept by thread, and one cache serves snapshots of several ages and transactions with their own DDL |
| **Note every look-up inside the catalog** | Compiling pays for a set of look-ups, through a thread-local variable |

We chose the last, because the binder cannot forget a dependency that it does not have to declare. An accessor that
lists objects makes the plan depend on everything, which is slow but never wrong. Without DDL a statement still
compares two integers.

**Two traps.** Two versions of an enum type compare as equal, so a table looked unchanged after a label was renamed.
Each answer now brings in the definitions of the types that it mentions. And a routine's statement keeps its first
plan in a cell that is read without a lock, and so cannot be replaced. A routine that outlived that plan would have
taken a lock on each call for good, so it is compiled again.
