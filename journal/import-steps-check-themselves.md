# Each step of a move checks its owner and its effect

A step of `--finish` that changes the source checks, in its own transaction, that the pause is still its call's. Closing, moving and opening each check their result before they commit.

## The problem
Only changes to Ledgerline were tied to a call's turn. Reading the source's steps for a call that stalls and is overtaken gave these:

| The stalled call went on to | Now |
|---|---|
| End the sessions of a source that was open again | That statement first checks the pause's id |
| Drop and remake the guard of a source that another call had moved | So does each table's step |
| Drop the publication, with the only record of a later call's pause | That is refused under the record's lock |
| Hold the record's lock for ever | The source ends its session after 5 s |

A failed second move from a moved source also dropped the first one's guard, which now stays.

One lock has no such limit: that under which `--return` reopens Ledgerline. If its holder lost it, another call could open the source, and the first could then wake and open Ledgerline too. A call that stalls there must be killed.

## The test
`import_steps.rs` relays a call's connections to the source, and holds back its n-th changing statement, for each n in turn. The call is then killed or stopped, another takes over, and clients write.
The stopped calls all wake after the last move, and their statements arrive. Connections to Ledgerline are not relayed, so steps on that side are cut only between the source's.
