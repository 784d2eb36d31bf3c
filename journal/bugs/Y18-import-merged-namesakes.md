# Y18: `import` took a source's role for Ledgerline's role of that name

A model testing roles and rights found it in 0.2.0.

## How it showed
A member of an ordinary group named `ledgerline` became a superuser, and an unrelated `reports` read the source's tables.

## Cause
Known names were skipped without a comparison, and grants of them and to them were still copied.

## Fix
`import/roles.rs` reads both sides alike, and refuses a namesake that differs in attributes, verifier, memberships, members or settings. Two superusers pass, as neither can gain a right.
Refusing every namesake would bar a second database of the same server. Two roles without passwords that are alike in all else cannot be told apart.

## Test
`a_role_is_not_taken_for_another_of_its_name`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
