# S19: `COPY`'s `ENCODING` stores some valid bytes as other characters than PostgreSQL does

Found by a model testing the newer SQL features.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use, with rare characters.
**Shows:** of every code of one or two bytes, 267 differ in `BIG5`, 25 in `LATIN5`, 20 in `GB18030`, and 2 each in `EUC_CN` and `KOI8U` (whose `╝` becomes `ў`). A sample repeated (2 of 2). `WIN1252`'s undefined 0x81 is stored, where `22P05` is due. `COPY TO` writes bytes that are not in the encoding: `€` as 0x80 in `EUC_CN` and `LATIN5`, and UHC's codes in `EUC_KR`. **Control:** common letters.

## Cause
crates/sql/src/copy/charset.rs, `Charset::named`, uses the web's tables, which are those of other or larger encodings.

## Fix
Each encoding has a table, made at first use from the library's and from a list of differences, `copy/code_pages.txt`. The list was made by
passing every code and every character of the first plane through PostgreSQL 15's `convert`, for all 35 encodings, and comparing with the library.
It has 13 kB, where whole tables would have some 450. Writing differed too, in `SJIS` and `EUC_JP`. The web's other names still mean their nearest
encoding here; its two for the Macintosh, which PostgreSQL lacks, are refused.

Two differences stay on purpose. `¥` and `‾` are not written to `SJIS` as a backslash and a tilde, which `COPY` would read back as other characters.
A bad code of several bytes may get `22021` where PostgreSQL gives `22P05`.

## Test
`every_code_is_read_and_written_as_in_postgresql` in `copy/charset.rs`, which has sums recorded from PostgreSQL.
