# W1201: a stream sent an enum's old label

Found by a model testing the operator's tools and change streams.

## How it showed
An update waited for a row while a label was renamed. It was streamed with the old name, which stopped the subscriber.

## Cause
A plan holds the labels. `ADD VALUE` waits for the writers of the type's tables, and `RENAME VALUE` did not.

## Fix
Both wait. So a rename now also holds new writers up behind an open transaction, which is W1103.

## Test
`a_label_is_not_renamed_while_a_writer_may_still_stream_its_old_name`. The finder's script renames from the thread that must later end the wait, so it now waits for ever.
