# A clone's writer stops if an object of its parent is lost

Found by a model that went through the project's own records.

## How it showed
A lost parent object stops a clone's writer, and an unreachable one holds up all its later commits. It was not tried again. The records are docs/operate/clones.md.

## A guess at the fix
read the page before ordering.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K234-a-lost-object-of-its-parent-stops-a-clones-writer.py) is expected to fail.
