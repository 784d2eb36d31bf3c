# K101: a join of 62 tables of ten rows does not end in 20 s

Found by a model testing the project's checks and outside suites.

## How it showed
**Promise:** README: "A statement gives an answer that PostgreSQL's manual allows, or an error". **Needs:** plain use.
**Shows:** a chain of joins by primary key, with one key given, in one of the first eight orders tried (1 of 1, and on 0.1.0 too). 28 queries of sqllogictest's `select5` take over 3 s. **Control:** 30 tables.

## Cause
not traced. The order of joins probably has cross products.

## Fix
None yet.

## Test
`checks/known-bugs/K101-join-of-many-small-tables-never-ends.py`, which is expected to fail.
