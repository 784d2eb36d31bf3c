# S19: `COPY`'s `ENCODING` stores some valid bytes as other characters than PostgreSQL does

Found by a model testing the newer SQL features.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use, with rare characters.
**Shows:** of every code of one or two bytes, 267 differ in `BIG5`, 25 in `LATIN5`, 20 in `GB18030`, and 2 each in `EUC_CN` and `KOI8U` (whose `╝` becomes `ў`). A sample repeated (2 of 2). `WIN1252`'s undefined 0x81 is stored, where `22P05` is due. `COPY TO` writes bytes that are not in the encoding: `€` as 0x80 in `EUC_CN` and `LATIN5`, and UHC's codes in `EUC_KR`. **Control:** common letters.

## Cause
crates/sql/src/copy/charset.rs, `Charset::named`, uses the web's tables, which are those of other or larger encodings.

## Fix
None yet.

## Test
`checks/known-bugs/S19-copy-encoding-stores-other-characters.py`, which is expected to fail.
