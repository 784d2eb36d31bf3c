# W14302: `--finish` passes changes that its texts hide

Found by a model testing the fixes of import.

## How it showed
Each of these changes of the source alone passed, and the sides then answered differently. Release 0.3.0 refused the first two.
1. A default went from `'json'` to `'"json"'`.
2. A unique index changed behind the literal `' WHERE '` in its expression.
3. A column took a user's collation that is named `"C"`.
4. An extension's routine was replaced. Renaming one, or adding a user's routine to the extension, passes too.

So did a `search_path` that went from `"a, b"` to `"a,b"`.

## Cause
The first two and the path came of editing SQL as plain text, without regard to quotes. A collation was known by its name without its schema. An extension's members are left out of the comparison.

## Fix
Keywords lose their quotes token by token, and a setting's value never does. An index loses exactly its predicate's text. A collation's schema is compared, and a path keeps the spaces inside its quotes.

**Still open:** an extension's members, for which there was no time. Ledgerline has its own implementations, so their bodies cannot be compared. The source's members would have to be compared with a fresh installation of the extension.

## Test
Unit tests in `import/definitions/spelling.rs` and `import/settings.rs`, and new cases in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`. The Rust tests were written with the fix, and were not run on the old code.
[The script](../../checks/known-bugs/W14302-finish-passes-changes-that-its-texts-hide.py) is expected to fail, for its case `member`.
