# W9820: a grant of `CONNECT` opens a source that has moved

No release had it.

## How it showed
After `--finish` through a login that is no superuser, the owner ran `GRANT CONNECT ON DATABASE shop TO auditor`. A client of the owner's that began with `READ WRITE`
then inserted a row, which Ledgerline never got. `--return --accept-loss` said "The source is open", and left it read-only with its grants revoked.

## Cause
The triggers refuse only while the source counts as closed, and that demanded that nobody but the owner may connect. A connection limit is changed only on purpose,
but a grant is made to let somebody read, or by a tool that keeps a server's rights.

## Fix
The guard's schema gets a function whose existence says that the read-only setting alone decides (`READ_ONLY_MARK` in `import/guard.rs`). Opening the source resets that setting.
A source that was read-only before the move gets no mark, since it stays so when it is opened. A grant still opens such a one.

## Test
`letting_a_reader_into_a_moved_source_does_not_open_it`. Its steps were run by hand on the build without the fix.
