# Checking indexes during a rolling upgrade

**Decision.** Each new writer checks the outdated indexes at once, and its verdicts last for its term. It rebuilds one, and queries believe its verdicts, only when release 0.3.0 is gone.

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
| Rebuild at once an index that differs | Built first, and wrong: [nodes of 0.3.0 then missed rows](bugs/W13402-a-rebuild-misled-the-last-release.md) |
| Shut 0.3.0 out as soon as an index differs | One table's index would stop the old replicas, and any failback |
| Keep such an index up under the machine's rules meanwhile | A user's function would have to run under those too, with its cached constants |
| **Check at once, after dropping the marks of earlier terms** | Chosen. The writer remembers one thing: the term in which it dropped them |

The migration is recorded, and the catalog's version raised, by a writer that has made all the checks and has then seen wire version 13 in the same term.

## Costs
- On upgraded nodes, queries do without such an index from the node's restart until the last node's. That includes every index on a user's function, since nothing says what a body calls,
  and any that has `AT TIME ZONE`, even with `'UTC'`. Letting the writer's own queries believe its verdicts was dropped: its cached plans would outlive its term.
- Each change of writer during the upgrade repeats the checks.
- While the cluster is mixed, a new writer's writes to a table wait for the check of its indexes, and for the end of the upgrade if one differs. After 30 s they get `40001`.
