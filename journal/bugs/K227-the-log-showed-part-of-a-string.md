# The log showed part of a string

Found by a generated test, in about one run of 160, and then shown on real processes by a model that tried the admitted bugs.

## How it showed
A failed statement with `1..E'\'secret'` or `E'' '\''secret'` in it was logged with the word `secret`. Both forms are invalid, so another error had to come first.

## Cause
The log's own scanner let a number take any run of digits, points and `E`s, and let any blank continue an escaped string. Either way it then read a backslash by the wrong rule.
The scanner that finds a refused request's verbs was a second copy, with the second mistake: it missed the `BEGIN` of `SELECT E'' '\'; BEGIN`.

## Fix
One module, `sql/src/statement/tokens.rs`, serves both. It ends a number as PostgreSQL does, and continues a string only over white space with a line's end.
Every generated test now has a fixed seed, from `.cargo/config.toml`, so none fails an unrelated change by chance.

## Test
`a_string_is_hidden_whatever_stands_just_before_it` pins the forms. The generated comparison with PostgreSQL's scanner has gained the pieces that make them likely.
