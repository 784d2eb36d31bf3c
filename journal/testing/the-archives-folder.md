# The rule for an archive's folder

## Finds
Each showed at least twice, and passed with its control. None loses a commit or answers wrongly, and `status` reports the first two.

1. W6300: an older copy of the archive is refused for good. It came with the rule, and needs no late mount.
2. W6301: a crash before the first record disowns the archive. It came with the rule.
3. W6302: a crash as the archive takes over keeps the mount point in use. It is older than the rule.

The last two need a late mount, and a crash that was aimed between a manifest and its record.

## What held
Two clusters of 0.2.0 with an archive in a folder were upgraded under load: one of six storage nodes a node at a time, and one of nine all at once.
Each then had these in a random order, and the archive caught up after every one.

- Two failovers, and four kills of every process with the local marks lost. Unsynced writes were not dropped.
- Two kills of the archiving node, one while etcd was paused.
- `rebuild-metadata`, and a mount that went away for 3 s. Nothing was written to the mount point.
- A change of `archive` to a link, to a copy and to an empty folder.

All 8,907 acknowledged inserts stayed. Four restores had every insert acknowledged before them, and `backups --verify` passed four times.
Both sites were at last put back, and stayed closed. The runbook's remedy of a link worked twice.

## Leads
- Every node saw one folder, and a rename stood for a mount. Machines with mount points of their own were not tried.
- After W6302 the mount point can end after the record, so it may lift the veto of a site that is put back.
- W6300 should also follow a change of `archive` to a copy or a link, since that begins a record too.
- A node of 0.2.0 publishes without recording. In a rolling upgrade with a late mount, that may bring W6302 with no crash.
