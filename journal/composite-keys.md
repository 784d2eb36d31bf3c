# Plans over composite keys

**Decision.** Where the planner can see from the conditions alone that one way reads part of what another reads, it
prefers that way, whatever its fixed guesses say. There are four such rules, and still [no statistics](plans-without-statistics.md).

1. An index that seeks by all of another's conditions and more is preferred to it, even to the table's own tree. A whole unique key beats any range.
2. A join looks rows up if that fixes more of the key than reading the whole side does.
3. `VALUES` or `unnest` comes first in a join, if another side can be looked up by its values.
4. From `a = $1` and `a = b` follows `b = $1`, which may let the table of `b` come first.

## The problem

The guesses had been tuned on tables with a key of one column. The first equality of a key is taken to leave 100 rows, and each further one 30% of
those. So a prefix such as a tenant or a warehouse looked cheap, and no index could beat it, at sixteen times the price for a row. We found it by
reading the plans of our own TPC-C, whose order status walked a district's orders backwards beside an index that was made for it.
We then wrote 21 statements, from memory of how other TPC-C drivers and ORMs put the same questions. Eight read far more than they needed.

These are the least of 15 times in `psql`, in ms, with 4 warehouses, all cached, on a very busy machine.

| Statement | Before | After | Rule |
|---|---|---|---|
| A district's customers of one last name, with columns that the index lacks | 3.14 | 0.06 | 1 |
| A customer's latest order | 0.66 | 0.04 | 1 |
| All of a customer's orders | 0.58 | 0.05 | 1 |
| Delete each district's oldest new order, `USING unnest(…)` | 2.11 | 0.33 | 3 |
| Update the lines of two orders, `FROM unnest(…)` | 68.9 | 0.12 | 3 |
| The stock level, with the warehouse given for `stock` alone | 270 | 0.51 | 4 |
| Two `IN` lists | 15.5 | 15.1 | none |
| `(a, b, c) IN (SELECT …)` | 493 | 429 | none |

The other thirteen moved both ways, by up to 1.4 ms, with the machine's load. Our own script hid the first of these, as it asks only for columns that
its index has. It gains only in its order status, which is one transaction in 34.

## The options

Only the chosen one was built.

| Option | Against |
|---|---|
| A lower share for each further equality | It would have to be under a sixteenth. Every range of two columns is then at the floor of two rows, and ties with every other. |
| A higher guess for a prefix of a unique key | It would send `account = $1 AND status = 'open'` through an index on the status, across all accounts. |
| **Rules for ranges that contain each other** | If the further condition passes most rows, each of them now costs a look-up where it cost a step of a scan. That factor is bounded, and the other was not. |

The fourth rule adds its condition only to the side that comes first, and only if it narrows that side's scan. PostgreSQL replaces the join's
condition by it. We kept the condition, because our order of joins goes by which sides have one.

## Still slow

- `(a, b) IN (SELECT …)` scans its table, though `a IN (SELECT …)` and a list of rows do not. A join does the same work by the index.
- Of two `IN` lists, only the first is sought by.
- With a primary key `(tenant, id)` and an index on `email` alone that is not unique, a query by both reads the tenant's rows.
