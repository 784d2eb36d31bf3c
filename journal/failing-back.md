# Failing back is one command

**Decision.** `import --return` closes Ledgerline's database, waits for the source to have every commit, compares the rows, copies each sequence's position, and only then opens the source.
The statement that `--finish` printed is gone, and so is the guessing of sequences from rows. The code is `import/fail_back.rs`.

## The problem
`--finish --way-back` printed a statement that opened the source. It ran on PostgreSQL, which cannot ask Ledgerline anything. So it could not know whether the source was behind, or where a sequence stood.

- With the subscriber stopped at a `TRUNCATE` ([W2701](bugs/W2701-way-back-stops-at-a-truncate-with-a-partitioned-child.md)), it opened a source that had 0 of 100 later payments. There was no warning, and the next payment got the id 1 again.
- It inferred sequences from rows, in 119 lines of PL/pgSQL. Some fourteen bugs were cases of that inference, and each fix added a rule about what an operator might have meant.

[N131](bugs/N131-the-way-back-leaves-sequences-behind.md) had rejected a command as "a step that the operator can miss just as well". That was wrong, since the source stays closed until the step is taken.

## How Ledgerline's writes are stopped
Only the last option was built. The others were ruled out by reading the code.

| Option | Why not, or why |
|---|---|
| `default_transaction_read_only`, a connection limit and triggers, as on the source | A superuser overrides the first two, and no trigger stops `nextval`. A session on a replica keeps its old setting when that becomes the writer. The subscriber's `target_session_attrs=read-write` would refuse the writer too. |
| A check at each commit | It misses `nextval`, and would also refuse the writer's own maintenance. |
| A new field of the stored database | It needs a format's version and a statement to set it, and says no more than a setting. |
| **A stored setting, `ledgerline.closed_by`, that each writing statement reads from its own catalog** | It binds every role, and holds through failovers because it is a commit. The command then ends the open transactions. A writing statement pays one look-up of its database in the catalog, which was not measured. |

The setting's value names the call. Each write to the source happens under an advisory lock there, after checking that this call's closing still stands, and Ledgerline is reopened only under the same lock.
The first draft checked only before the opening. A call that had been overtaken could then have set the sequences of a source that was already in use.

## How it knows that the source has everything
| Evidence | What it misses |
|---|---|
| The slot's confirmed position | PostgreSQL confirms the changes of a table that it has not subscribed to, and anybody can advance a slot. |
| That, the list of subscribed tables, and the position that the source's worker has heard | A `SKIP`, a slot that was advanced earlier, a restored source, and an update of a missing row. PostgreSQL is silent about each. |
| **All that, and every row compared** | Nothing in the tables. |

So the rows are compared by default, and `--skip-comparison` gives the second line. The price is a pause as long as a read of both sides. With 100 rows the whole pause took 0.17 s, on a machine that was shared with builds. No large database was measured.
`--finish` compares before its pause, by stopping its subscription at a snapshot's position. PostgreSQL's subscriber has no such stop. A sender that holds its stream at a position would allow the same here, and was not built.

The generated test first passed with the ending of open transactions taken out, since its longest transaction was shorter than the source's flush. It now keeps one open across the whole command, and fails without that step.

## When Ledgerline is gone
`--accept-loss` moves each sequence forward to the farthest value in its columns, prints each move, and lists the sequences that no column shows. It does not guess at reserved values. It is refused while Ledgerline answers and has the slot.

## What was left
- **W2701** is now a refusal after 30 s, with Ledgerline still in use. Dropping such foreign keys for as long as the source is closed would avoid it, but every pause would then have to validate them again.
- **W6604** stays, since the triggers do.
- PostgreSQL's transaction ids cannot be set while it runs. The command names each column of type `xid8`.

## A change of locale is refused
`import` used to warn of another locale and go on, since nearly every source has one ([W6102](bugs/W6102-import-from-c-utf8-changes-the-case-of-letters.md)). From `en-US`, four of four probes then answered otherwise, and one was a duplicate in a unique index.
Now the source's order and letters must be those of Ledgerline's database, or `--accept-locale-change` must name the locale. `C` into `C.UTF-8` is a change too.
The command does not change an existing database's locale, even if that is empty, and its refusal gives the `CREATE DATABASE` that fits. A column's collation is left to Ledgerline's own refusal, so no second list of collations is kept. Accepting one removes its `COLLATE` clauses from the dump, by their tokens.
