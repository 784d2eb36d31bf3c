# If the archive's directory is not mounted when the cluster is created, backups go to the bare mount point

Found by a model that tried the admitted bugs on real processes.

## How it showed
A cluster created before its mount is healthy and passes `backups --verify`, but the share has no archive. One machine only. It needs: creation before the mount.

## Cause
Creation initializes whatever is there. That is from earlier records, and was not traced again.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K284-backups-go-to-a-bare-mount-point.py) is expected to fail.
