# One place knows whether a request has committed

**Decision.** `crates/sql/src/session/outcome.rs` records whether the client's request has ordered a commit. Every commit for a
client is bracketed there, every interrupt is raised there, and every error is judged there.
[The server's README](../crates/server/README.md#why-an-ordered-commit-is-never-reported-as-failed) has the rules.

## Why
Two flags held that fact. Both were cleared when replies were queued, which can be in the middle of a request, and only the outbox and
the handler of panics read them. So an error that the session itself made after a commit went out unchanged
([A7](bugs/A7-committed-commit-got-57p01.md), [A4](bugs/A4-cancel-failed-a-procedure-that-had-committed.md)), and commits beside
the client's transaction set neither ([A2](bugs/A2-switchover-skipped-a-slots-changes.md)).

## What was weighed and dropped
- **`08007` for every interrupt after a commit.** It is never false. But a procedure that commits in batches, or a concurrent index build,
  would lose its connection at every timeout ([C104](bugs/C104-timeout-after-a-durable-commit-gave-08007.md)).
- **Forgetting a cancel that came too late for the commit.** A loop of short commits would then lose many of its cancels, and one that came
  a moment later would still fail a finished procedure.

## Cost
- A cancel or a timeout of a routine that has committed takes up to 100 ms longer. Nothing more is committed in that time.
- A session that is ended in a request that has committed gets `08007` even if the commit's tag was sent.
- A request takes an uncontended lock several more times. That was not measured.

## Limit
An error in a query that follows a commit in the same request is still that query's error, as in PostgreSQL.
