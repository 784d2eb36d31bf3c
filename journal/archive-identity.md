# The archive's identity

## The problem
After an upgrade or `rebuild-metadata` nothing said which of a mount and its bare mount point was the archive. Nodes inferred it from where each ended, with five verdicts.
[W5500](bugs/W5500-a-mount-cannot-be-told-from-its-mount-point.md) showed five histories in which that is wrong, each with a twin in which it is right. The twins differ only in what the operator knows.

## The decision
A directory is the archive only if it has the blank object `identities/CLUSTER`. No earlier release wrote one, so no leftovers have it, and this release writes nowhere that lacks it, so it leaves none.
The object is in the directory, so losing or restoring the metadata changes nothing. It is made by the one node that draws a new cluster's id, by `init-archive`, or by the first `up --archive` with that URL.

Of the inference, one comparison is left: a directory that ends before the recorded manifest is an older copy, and gives recovery no answer.

The options below were argued, and not built.

| Option | Why not |
|---|---|
| An id in the configuration too | Every machine's file would change, and earlier releases refuse the key. It helps only after a false word |
| One identity for the directory, whatever the cluster | A new cluster that is created without the mount would initialize the mount point for all others |
| Adopt a directory that holds the volume's backups, at the first start after an upgrade | Leftovers hold them too. It is the bug |
| Let every `up --archive` initialize | A script that repeats the flag would do so on the day that the mount is late. So a file in the cluster's directory notes that it was done |
| Let only the command initialize, even for a new cluster | Every way of making a cluster would gain a step, to guard a moment at which an operator is present |

## What it costs
An upgrade from 0.2.0 has one more step, and until it is taken nothing is archived. At first every upgrade had it, and [old clusters did not open](bugs/W8450-an-upgraded-cluster-waits-for-its-own-archive.md). A word that is given while the directory is not mounted makes the mount point the archive. The mount is then refused, which `status` shows.

## Stores that overwrite
Terms rest on `If-None-Match`, and a store that ignored it showed as healthy. The blank tag of each term is now put until the store refuses it, at most twice, which costs one request for each term and no new object.
Every put to S3 also carries a SHA-256 checksum, which buckets with Object Lock demand. Neither was tried on a real S3.
