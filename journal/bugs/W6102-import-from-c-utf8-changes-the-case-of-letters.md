# W6102: an import from `C.UTF-8` changes the case of letters

Found by a model testing import, streams and dumps.

## How it showed
The source had the locale `C.UTF-8`, a unique index on `lower(email)`, and the address `Émile@example.com`. `--check`, `import` and `--finish` said nothing of the locale. On Ledgerline `lower(email) = 'émile@example.com'` found no row, and that address was inserted again. The source finds the row and gives `23505`.

## Cause
`schema::copy` in `import/schema.rs` reads only `datcollate`, cuts it at the dot, and warns only of sorting. It ignores `datctype` and the ICU or built-in provider, which decide `lower`, `upper`, `ILIKE` and classes in patterns. Ledgerline folds only ASCII.

## Fix
None yet. Before the move, look for `lower`, `upper` and `ILIKE` over text that is not ASCII.

## Test
`checks/known-bugs/W6102-import-from-c-utf8-changes-the-case-of-letters.py`, which is expected to fail.
