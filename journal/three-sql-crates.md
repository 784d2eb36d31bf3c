# SQL is three crates

**Decision.** SQL is cut into `catalog`, `planner` and `sql`, and the planner sees its session only through a
read-only `PlanEnv`. The executor, routines, DDL and the session stay together, and go on calling each other.

## The problem

SQL had grown to 45,000 lines in one crate, and nearly all of its modules were in one cycle. The cause was `Context`,
which holds the transaction and the session, and which the binder and the planner took whole. A search of their code showed
that they used five things of it: the catalog, the search path, the time zone, the enum labels that the transaction had
added, and the list of system functions. But to make a `Context` one needs an engine, so no test could look at a plan except
through a running node, and nothing stopped the planner from coming to read rows or session state, which would
break the rule that a plan can be shared.

## The choices

| Question | Chosen | The alternative, which was not built |
|---|---|---|
| What does the planner take? | A struct of five borrowed fields | A trait that `Context` implements. A test would need a second implementation, and the trait could grow any method |
| What of the methods that the executor had added to the plan's types? | Free functions, such as `insert_row(target, …)`. Those that need no transaction moved down with their types | Extension traits keep the call sites, but state each signature twice |
| How does a plan name a system function, whose body takes a `Context`? | By its declaration, which has an index into the executor's table of bodies | Making expressions generic over the body's type would touch every pass |
| Where do the rules for panics and the stack go? | In `value`, beside its checkpoints, since all three crates follow them | A fourth crate of 240 lines |
| How is a parse tree walked? | By a generated table of each node's children | A visitor written by hand for the nodes that the binder accepts would miss names silently once the binder accepted more |

The planner still links the engine, by way of the catalog, which reads itself from the volume. It names only a few plain types
of it, such as `TreeId` and `LockMode`, and the catalog re-exports those. Separating the catalog's definitions from their
storage would remove that link, but would gain only compile time.

## What was checked

No test's expectation changed. The planner's first 37 tests take about 0.1 s together.

The old walk of parse trees went by way of JSON. Both walks were run on the 1,186 queries and writes of SQL's scripts, and
differed on three. In each, the old one took the `USING` of a `DELETE` for that of a join, because the two fields have the same
name, and reported a star. Nothing acted on it.

Speed was not measured. The functions on a row's path keep their `#[inline]`, and release builds use thin LTO, which
inlines across crates as it did across the one crate's code-generation units.

## A wrong guess

A new test expected `id = $1 OR id = $2` to become one scan of a list, as `IN` does. The planner prefers a look-up for each
alternative, which is as good. The expectation was dropped.
