# Writing through views, and users' aggregates

**Decision.** A write to a simple view is bound as a write to its table. A polymorphic function is copied for each call's types.
A user's aggregate runs when its group ends, over inputs that the sorter has kept. None of the three adds an operator.

## The problem
Public ledger schemas failed to load: one needs `CREATE AGGREGATE` and polymorphic functions, and another freezes a table with
`DO INSTEAD NOTHING`. Online migrations put writable views in front of tables.

Nothing here was timed. The options were weighed by what they would have to get right, and only the chosen ones were built.

## Views
| Option | Why it lost or won |
|---|---|
| Rewrite the statement's parse tree to name the table | Each column reference would have to be resolved first, through subqueries and aliases, which is the binder's work done twice |
| Plan the view as a query, and write the rows that it finds | A row that changed before its lock must be tested again, with the view's computed columns. Those would be stale |
| **Bind the view's columns as expressions over the table's row** | Locks, the second test, partitions, upserts and updates by key all work unchanged |

A `security_barrier` view keeps its `Barrier` operator in the query that finds the rows, so that neither a join nor an estimate sees a hidden one.
The second test is a flat list of conditions, which may be reordered. There each condition that could leak is put in a `CASE` behind the view's own.

The table's policies are those of the role that uses it: the innermost view's owner, or the invoker. A statement that reads the view's columns also binds
the view as a query and discards that, which checks the privileges at every level just as a `SELECT` does.

`INSTEAD OF` triggers run as `BEFORE` triggers do, on a target that stores nothing. A rule that does nothing has the same target, with no rows and no triggers.

A wrong guess: that a view's stored text has the shape that its author wrote. After a rename the catalog wraps the source in a subquery, which
would have made the view read-only. So subqueries that only rename columns are written through, although PostgreSQL refuses those.

## Aggregates
| Option | Why it lost or won |
|---|---|
| Fold over `array_agg` of the arguments | A group must fit in one value, and a running window costs the square of its rows |
| Let every accumulator wait | The loop that serves `sum` and `count` would become asynchronous |
| **Collect the inputs as `ORDER BY` in an aggregate does** | They spill, and built-in aggregates keep their loop. The price is a sort by the group's keys, and no parallel workers |
