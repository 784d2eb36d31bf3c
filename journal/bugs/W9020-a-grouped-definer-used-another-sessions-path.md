# W9020: a grouped `SECURITY DEFINER` routine used another session's `search_path`

## How it showed
One role set `search_path = red, public` on one connection and `blue, public` on another, and had no right to either schema. Both called a
`SECURITY DEFINER` function that names a table without a schema. In groups, both got the table of whichever called first. That is a common way
to keep tenants apart, so one tenant could read and write another's rows. `"$user"` did the same. It was never released.

## Cause
Sessions share what is compiled if they have the same `Scope`, which had the path as resolved for the session's role. That drops the schemas
which the role may not use. It was enough for a plan, since a definer's body is looked up under a scope of its own at each call. But what is compiled
for groups holds the bodies too. The generated tests missed it, since it takes two paths that differ only for the owner.

## Fix
A scope also has the setting as it is written, in a field of its own. At first it was hashed with the resolved path, and a bound `CREATE TABLE … AS` was then
refused after a change of the text that named the same schemas.

## Cost
Sessions that write the same path differently no longer share plans.

## Test
`a_definer_follows_the_search_path_of_each_caller`, in `crates/sql/src/group/tests/mod.rs`.
