# Checking indexes during a rolling upgrade

**Decision.** Each new writer checks the outdated indexes at once, and its verdicts last for its term. Queries believe them only when release 0.3.0 is shut out.

## The problem
Time zones now come from the built-in rules, so an index that 0.3.0 filled may be wrong. The upgrade to 0.3.0 raised the catalog's version at the first new writer, and could
then trust any mark that it made. This one must let 0.3.0 read the catalog, and be the writer again, until the last node has been restarted.
Such a writer adds entries under its machine's rules, and leaves the index's version as it is.

## Options
| Option | Why not |
|---|---|
| Check once every node is new | Writes to a table with an outdated unique index wait for the check. They would fail for as long as the operator takes to restart the last node |
| Check at once, and believe the mark | After a failback the mark is false, and nothing would check the index again |
| Record the writer's epoch with the mark | 0.3.0 refuses a catalog with a field that it does not know |
| Keep the checked indexes in the writer's memory | Every index that DDL builds meanwhile, and every copy of a template, would have to be added to that list |
| Use the machine's rules until every node is new | The switch would not reach all nodes at one moment, and the check would still be needed afterwards |
| **Check at once, after dropping the marks of earlier terms** | Chosen. The writer remembers one thing: the term in which it dropped them |

The migration is recorded, and the catalog's version raised, by a writer that has made all the checks and has then seen wire version 13 in the same term.

## Costs
- On upgraded nodes, queries do without such an index from the node's restart until the last node's. That includes every index on a user's function, since nothing says what a body calls,
  and any that has `AT TIME ZONE`, even with `'UTC'`. Letting the writer's own queries believe its verdicts was dropped: its cached plans would outlive its term.
- Each change of writer during the upgrade repeats the checks.
- A node of 0.3.0 goes on reading the index with its machine's rules, as it always did.
