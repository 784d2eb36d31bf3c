# A language's order is a property of a key

**Decision.** `Value`'s order stays that of bytes. A sort key, an index's key and a range partition's key each carry a flag, `Order::is_in_locale`,
and the one function that encodes keys obeys it. `<`, `min` and their kin get variants in the binder. The order is ICU4X's root order, set up to follow glibc's `en_US`.

## The problem
Nearly every source has `en_US.UTF-8`. After a move, `Zoe` sorted before `alice`, and a range partition took other rows.

## Where the order lives
Only the last option was built. The others were rejected by reading the code, and have no figures.

| Option | Verdict |
|---|---|
| A variant of `Value` for such text | Every function that makes text would have to know its result's collation, and `COLLATE` would become a conversion. |
| The binder wraps each ordered operand in `sort_key(x)` | It is sound by construction. But the planner takes an order only from an index on plain columns, and a table's own tree has no expressions. Paging by a text key would sort the whole table. |
| **A flag in `Order`** | Scans, sorts, spills, merges, foreign keys and grouped calls already passed an `Order` to `key::encode`, so they did not change. Three places had built one by hand, and the primary key had none. |

It is small because equality is the same in every order. Hash joins, `GROUP BY`, `IN` and unique checks need nothing.
A locale's `<` is a call and not a `Kind::Compare`. So each rule of the planner that reasons by `Value::cmp`, such as implication, bands and pruning, passes it over unless it was taught.
Forgetting one costs speed and never an answer. The same holds for an index: it records the order that it was built in, and serves only that.

A key is ICU's sort key, a zero, and the text. It has a tag of its own, so it decodes without the flag, and an index alone still answers a query.
The price is a little over twice the bytes. Leaving the text out would have needed the row for each read, and a tie-break anyway.

## Which order
The first guess was that glibc has not passed over punctuation since 2.28, so that ICU's default would be close. Asking glibc 2.36 showed otherwise: `ab` sorts before `a c`.
Punctuation counts only at the last level, by code point, and before any letter. ICU's `shifted` at three levels gives the rest.
The last level then needs no weights of its own: it is the text itself, with its bytes permuted so that ASCII's punctuation comes first.

A model of that rule agreed with `strcoll` on all but 39 of 300,000 random pairs of up to four characters from `aAb1 -_~$.` and a tab.
In each of the 14 that were read, punctuation followed a digit or `$`, and the two texts differed only in case and punctuation. That quirk was not copied.
The finished order then sorted 20,000 random texts of up to five characters from each alphabet below, mixed with nine plain letters.

| Alphabet | Neighbours that glibc 2.36 orders otherwise | The six that were read |
|---|---|---|
| Printable ASCII | 63 | That quirk |
| U+00C0 to U+00FF | 121 | Have `×` or `÷` |
| Latin Extended-A | 0 | |
| Russian | 0 | |

Since no library is any one glibc, and Amazon's services pin an old one, `import` still asks for the change to be accepted by name.

## How it is checked
- A generated comparison with PostgreSQL on glibc's `en_US.UTF-8` crosses keys, foreign keys, partitions, windows, spills, changes of collation, `verify` and a dump. With the planner's test of an index's order taken out, it fails in 41 places.
- `DIFFERENTIAL_LANGUAGE=en_US` runs the other generated comparisons in such a database.
- A property test holds ICU's `compare` against its sort keys, since filters use the one and indexes the other. A digest pins the key of every character.

## What is left
- A merge join, and a streaming `GROUP BY` without `ORDER BY`, ask for the order of bytes. So no index in a language's order serves them, and they hash.
- A partial index on `name > 'b'` serves only a query with that very condition.
- A record with text in both orders is refused in an ordering, since a key has one flag. The flag would have to be a tree.
- Collations by name, such as `"de-x-icu"`, and languages with rules of their own. `Order` would need an id in place of the flag.
- Nothing was timed. In the locale C, encoding a text's key has one more test of a flag.
- The sort key of one very long text cannot be interrupted. Its time is linear since [W9821](bugs/W9821-a-run-of-combining-marks-holds-a-thread.md).
