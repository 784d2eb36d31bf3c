# W4004: moving an extension's function breaks the dump

Found by a model testing dumps and the runbook.

## How it showed
Moving an extension's first function to another schema moves the whole extension in the dump, and tables that call its other functions are not restored.

## Cause
`Extension::installed` in `sql/src/ddl/extension.rs` takes the extension's schema from that function.

## Fix
None yet. Move the function back before the dump.

## Test
`checks/known-bugs/W4004-moving-an-extensions-function-breaks-the-dump.py`.
