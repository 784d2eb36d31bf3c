# Reading a stored document of huge numbers ignores timeouts

Found by a model testing the guards against bad input.

## How it showed
- **Kind:** hang. It is akin to U16, but the client's value is only 9 kB.
- **Promise:** timeouts take effect within milliseconds (limits.md).
- **Needs:** a stored `jsonb` or `numeric[]` with 1,000 numbers such as `1e131071`. The document is stored as 131 MB of text.
- **What happens:** a read took 17 s under a timeout of 0.5 s. Even `jsonb_typeof` waits for all of it. Commit 24123688 does the same.
- **Shown:** 2 of 2. The control has `1e000071`.
- **Cause:** by reading, `decode` in `value/src/row.rs` runs where no checkpoint can end it. The same document as a parameter or in a cast is cancelled at once.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W12308-reading-a-stored-document-ignores-the-timeout.py) is expected to fail.
