# W651 and W652: `COPY` passed over malformed data

## How it showed
W651: two binary files that were joined end to end loaded as the first alone, with no error. PostgreSQL 15 fails with `22P04`.

W652: among lines that end in a newline, a last field lost a carriage return at its end. Among lines that end in both, `\.` and a bare newline ended the data, and the rest was
dropped. PostgreSQL fails on both. A last line `\.` of CSV with no newline was dropped, where PostgreSQL stores it.

## Cause
The decoder threw away whatever followed the end of the data, in every format. It took either ending for each line, and took `\.` for the end even if its line had no ending.

## Fix
Bytes after a binary trailer are an error. The first line decides how all must end. In CSV, `\.` ends the data only if its line is ended.

## Cost
A file that mixes the two endings used to load, and now fails as it does in PostgreSQL.

## Test
Three tests in `crates/sql/src/copy/decode.rs` show these: `binary_data_after_the_trailer_is_an_error`, `all_lines_must_end_as_the_first_does` and
`a_last_csv_value_that_looks_like_the_end_marker_is_data`.
