# `import` takes the provider `builtin`'s `C.UTF-8` for glibc's, whose classes of letters differ

Found by a model testing imports and change streams.

## How it showed
- **Promise:** `C.UTF-8` is "sure to give the same answers", and any other change of locale is refused until it is accepted.
- **Needs:** a source of PostgreSQL 18 with `LOCALE_PROVIDER builtin`. No fault.
- **Seen:** a no-break space is `\s` there and not in Ledgerline, so a unique index on an account number without its spaces admitted a duplicate.
  Of the first 55,000 code points, 4 differ for `\s`, 396 for `\w`, 865 for `[[:punct:]]`, and 5 for `lower`.
- **Control:** the source has glibc's `C.UTF-8`, and both sides agree.
- **Cause:** `Locale::of` in `locale.rs` gives the provider `b` the bare name `C.UTF-8`.

## Fix
That locale now goes by its collation's name, `pg_c_utf8`, which Ledgerline lacks. So it is refused until that name is accepted.

## Test
`a_locale_is_changed_if_its_order_or_its_letters_are` in `import/locale.rs`, which had pinned the wrong answer.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
