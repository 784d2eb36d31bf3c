# An error quotes a row only to a role that may read it

**Decision.** An error's detail shows a row's values only to a role that has `SELECT` on them.

**Problem.** Over 120 statements that overstep a role's rights were run here and on PostgreSQL 15. One leaked data: a
role that could update a table but not read it got any row back, as the detail of `SET id = NULL`.
Details now need `SELECT`, and so does naming a conflict target.
