# W6102: an import from `C.UTF-8` changes the case of letters

Found by a model testing import, streams and dumps.

## How it showed
The source had the locale `C.UTF-8`, a unique index on `lower(email)`, and the address `Émile@example.com`. `--check`, `import` and `--finish` said nothing of the locale. On Ledgerline `lower(email) = 'émile@example.com'` found no row, and that address was inserted again. The source finds the row and gives `23505`.

## Cause
`schema::copy` in `import/schema.rs` reads only `datcollate`, cuts it at the dot, and warns only of sorting. It ignores `datctype` and the ICU or built-in provider, which decide `lower`, `upper`, `ILIKE` and classes in patterns. Ledgerline folds only ASCII.

## Fix
The first call reads the locale's provider and `datctype` too, and says what knows only ASCII here. The guide says so as well.

That mends the silence. The difference stays, as Ledgerline has only the locale C, and other locales would be a feature. Refusing such sources would refuse nearly all.

Later, such a source was [refused unless its change is accepted](../failing-back.md#a-change-of-locale-is-refused).

## Test
`an_import_answers_as_its_source_or_is_refused_by_the_locales_name`, in `crates/ledgerline/tests/cluster/replication/import_locale.rs`.
