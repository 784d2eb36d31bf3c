# An LSN names a batch, not a record

**Decision.** A batch has one LSN, and holds one record for each page that it changes. Records carry no LSN of their
own.

**Problem.** With pages striped over 400 groups, a batch of a hundred payments has about one record
in each slice. Whatever a record or a slice carries of its own is then paid about six times a
payment, on six copies, against a budget of 350 bytes.

**Options.** The design stamps each record with an LSN and has each slice name the batch's range,
its predecessor and its count of groups: 30 to 40 bytes before a change of 10 to 30. But only a
batch's end is ever a cut or a read point, and the engine merges all that a batch does to one page.

**Choice.** One LSN for a batch, and one record for a page in a batch. The batch's header is sent
once in each message. A slice keeps only its group, the distance to the group's previous slice, and
its length: 4 or 5 bytes.

A read point is then a batch's LSN with each group's last slice, 3 KB for 400 groups, copied for each
batch. Counting references to it gives the floor of R6 with no registration of snapshots.
