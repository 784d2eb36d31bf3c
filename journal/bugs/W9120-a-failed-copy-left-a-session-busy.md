# W9120: a failed `COPY` left a gateway's session busy

Found by a model that tried the gateway with a client of its own, which sends the protocol's messages one by one. It cost sessions, and no data.

## How it showed
A `COPY FROM STDIN` failed on an early row, and its client sent the rest and then sat idle. When the writer was killed, the client got `08007`, although it had nothing under way.
In a switchover the session did not move, and its next request ran on the old writer, by then a replica. A `Flush` after a `Sync` did the same.

## Cause
The node says that a session is idle only between requests, and it took any message for the start of one. But the rest of a `COPY` comes after that request's `ReadyForQuery`,
and no `Sync` follows it. The generated test missed this, since its driver ends every `COPY` with a `Sync`, and it has no failing one.

## Fix
Between requests, `Flush`, `CopyData`, `CopyDone` and `CopyFail` begin no request. They did nothing there before, either.

A `Parse` or a `Close` that is followed only by `Flush` still begins one, as it may hold locks. The guide now says that a request lasts until its `Sync`.

## Test
`what_trails_a_failed_copy_or_a_sync_leaves_the_session_free_to_move` in `crates/ledgerline/tests/cluster/gateway/sessions.rs`.
