# S22: a unique index or a generated column is refused with `42P17` if it converts to a domain whose check is not immutable

Found by a model testing the newer SQL features.

## How it showed
**Promise:** docs/types.md: "These work as in PostgreSQL 15, but for what is listed here". **Needs:** plain use.
**Shows:** the domain `past` checks `VALUE <= current_date`. `CREATE UNIQUE INDEX ON t(k, coalesce(a, '2000-01-01'::past))` gets `42P17`, and PostgreSQL builds it (2 of 2). A check that calls a user's function of default volatility does the same. **Control:** a constant date in the check.

## Cause
crates/planner/src/expr/domain.rs, `DomainRules::volatility`, makes the cast stable, which `require_immutable` and `generation` in crates/sql/src/ddl then refuse.

## Fix
Indexes and generated columns ask whether the value is fixed, and a domain's test can only refuse it. The planner still does not settle such a test early.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
