# W1701: a password that is given as `import` asks bars the second database

A model testing the mends of import found it. No release has it.

## How it showed
A role with an MD5 password arrived without one, and was given one. The same server's second database was then refused.

## Cause
Since the mend of [Y18](Y18-import-merged-namesakes.md), a namesake must have the same verifier. Nothing records which source a role came from.

## Fix
None yet. The manual says how to make the verifiers alike. Accepting a source's role that has no verifier would bring Y18 back, and a role could forge a mark in its own settings. It needs the origin in the catalog.

## Test
`checks/known-bugs/W1701-a-given-password-bars-the-second-database.py`, which is expected to fail.
