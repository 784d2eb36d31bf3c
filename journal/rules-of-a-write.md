# A write's rules have one summary, their own table's shape, and an owner

Three duties were written again for each path of a write. Each now has one place.

## One summary of effects
`WriteEffects` says whether a write's rules may wait, vary, run a user's function, or read with the statement's
snapshot. One walk over the compiled rules makes it, through every leaf, move and domain. The walk names each field
of `Target`, so a new kind of rule does not compile until it is counted. It replaces the lists of the spilling load,
both sweeps, the parallel encoder, `COPY`'s snapshot and the in-use mark. The test for increments keeps its own
list, since it asks which columns are needed and not what runs.

## A leaf's rules are its own
A leaf's expressions were bound over a copy of its definition with the parent's order of columns. They are now bound
exactly as for a write that names the leaf, and only their references to columns are renumbered afterwards. So a
whole row is built in the leaf's shape wherever a rule takes one.

Converting each row when it is routed would give the same answers. It was dropped because `RETURNING`, policies,
`ON CONFLICT` and views' checks all read the parent's shape, so every row would be converted twice.

## Rules carry their owner
A partition's rules may be the code of each of its ancestors' owners. `role_for_rules` gives the author
whose rights all the others have, or `PUBLIC` if there is none. Maintenance and subscriptions run the rules as that
role. A role for each rule was dropped: a tenant could then make a superuser's inherited function run as the
superuser under the tenant's search path.

A foreign key's action [takes a role for each leaf](bugs/W1402-a-keys-action-lent-its-owners-rights.md) in the same way.

## The generated comparison
`differential::partitions` makes 40 trees whose five tables each have another order of columns. It adds indexes,
checks and triggers that take whole rows or read the tree, and sends 25 inserts, copies, updates, deletes and merges
to each, on both servers. On 0.2.0 all 40 trees differ. A tree stops at its first difference, and those were not
sorted by bug.
