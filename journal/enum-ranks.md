# An enum label's rank is a byte string

**Decision.** Rows and keys store an enum value as its label's rank, a short byte string that never changes. Ranks
compare as fractions, so there is always room for a new label between two others.

## The problem

A rank was an integer, and new labels were 2^24 apart. A label added between two others took the
midpoint, so adding 30 labels before the same last one failed with `54000`. An application does just
that if it keeps a label such as `other` at the end of a type that grows with each release.

## The options

| Option | Why, or why not |
|---|---|
| A wider gap | It only moves the failure, to at most 63 labels, and makes every stored value longer |
| Store the label's oid and look its place up, as PostgreSQL does | Keys here are compared as bytes, by an engine that knows no types |
| Renumber when there is no room | It must rewrite every table and index that has the type, and cursors and variables would still hold the old ranks |
| Byte strings (chosen) | Nothing stored ever changes, and there is no limit but a key's length |

An appended label takes the smallest step, so the first 255 labels have ranks of one byte. A value then
takes two bytes in a row and three in a key (four for the first label, whose byte is escaped). Labels
that are added again and again after the same one halve the room each time, which costs a byte for
every eight of them. These sizes follow from the encoding; speed was not measured.

The change broke the stored form of enum values, before any release had promised it.
