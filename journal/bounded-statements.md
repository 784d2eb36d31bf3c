# Bounding a statement where its trees are built

**Decision.** Every tree is measured as it is built, against one depth of 4,096 that runs through
views, CTEs and subqueries. Whatever can pile trees upon one another keeps 16 MB of stack free, so the
passes that cannot fail, such as `Drop`, `Clone` and evaluation, need no checks of their own.

## The problem
Any role could stop a database node with `SELECT (null::jsonb)[0][0]…`, and its successor with a retry.
We had assumed that bounding the parse tree's depth bounds every later tree. It does not. The binder made
a chain of a flat list, and a view puts one whole text inside another. The fuzzers missed this because
their inputs were at most 3,000 bytes long.

We then wrote a long form of each list in the grammar. These ran on a real node, in an address space
of 12 GB for the old build, on a busy machine:

| Statement | Before | Now |
|---|---|---|
| 200,000 `jsonb` subscripts | Stack overflow | Answers in 1.4 s |
| `SET a[1] = 1`, 100,000 times | Stack overflow | 54011 in 0.7 s |
| `SET (n, s) = (WITH c AS (UPDATE … SET (n, s) = …))`, 45 deep, under 3 KB | Connection lost after 11.5 s | 54000 in 0.1 s |
| 10,000 windows that inherit one with 10,000 keys | Aborted for lack of memory after 12.5 s | 54001 in 1.3 s |
| `ROLLUP` of 100,000 columns | No answer in 20 s | 54001 in 0.4 s |
| 100,000 `EXISTS` terms | No answer in 20 s | 54001 in 3.1 s |

The third was the surprise. PostgreSQL's grammar shares one source among the columns of a multiple
assignment, but the parser's protobuf output copies it for each, so nesting doubles the tree at each
level. That happens in C before we see anything, so it is bounded from the tokens beforehand.

## The options
1. **Check the stack in each recursive pass,** as PostgreSQL does. Derived `Drop` and `Clone` cannot
   fail, evaluation would pay at each node, and one forgotten pass is a crash.
2. **Limit each list that was found.** That leaves the lists that were not found, and their products:
   each of several stacked views can be within its limit.
3. **Measure at construction.** An expression carries its depth and size, which its constructor takes from
   its arguments. A query's depth is taken where it becomes a branch, and its subquery or CTE keeps it.
   A new kind of expression is covered with no more code. We chose this.

A bound on depth is only safe with room for it. Recursion used to keep 384 KB free, and 256 KB between
routines, whatever the tree that would be evaluated or dropped there. It now keeps 4 KB for each level of
the deepest tree. That is address space, which costs nothing until it is touched.

## What this does not bound
The bounds are for one statement. Statements that are alive together, in many sessions, as prepared statements or as
nested `EXECUTE`s, are added up by [the node's budget](metered-compilation.md).
