# By default all machines share one key, which never expires and gives the whole volume

Found by a model that went through the project's own records.

## How it showed
By default all machines share one key that never expires and gives the whole volume. It was not tried again. The records are docs/operate/security.md.

## A guess at the fix
issue one for each machine.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K225-all-machines-share-one-key.py) is expected to fail.
