# S37, Z7: two expressions were taken for one

Found by a model testing domains and composite types, and a model comparing the planner and values with PostgreSQL 15.

## How it showed
`sum(third(x)), sum(third(x::numeric))` gave the first sum twice for a polymorphic `third`, and so did `sum(c::int), sum(c::text::int)` for a `"char"`. An index on one was searched for the other.

## Cause
A cast that changes no value leaves no node, so the two operands compare equal. `has_same_head` then compared functions by oid alone, and casts by their result's type.

## Fix
A node's value depends only on its kind, its arguments' values and, for `Fit` and `Array`, its own type. So each kind now compares all that it carries: the whole cast, and a function's or an aggregate's instance. The kinds that carry nothing are listed, so a new kind is unlike everything until it gets an arm.

Comparing the arguments' types too was not taken. An index on a `varchar` would then no longer match its column as an operand of text.

## Test
`crates/sql/tests/scripts/alike_expressions.sql` has PostgreSQL 15's output, which the old code does not give.
