# W14306: A role without rights floods a channel, if it ends with a definer's notification

Found by a model testing the fixes of import.

## How it showed
A role without rights ended each flooding transaction with a call of a `SECURITY DEFINER` routine that notifies, and the listener was ended. Release 0.3.0 needs no such call.

## Cause
[N112's fix](N112-any-role-can-end-a-listener.md) charged a whole transaction to the role of its last notification.

## Fix
None. That fix is undone because of [W14305](W14305-a-stuck-listener-stopped-payments.md), so this is N112 again.

## Test
[The script](../../checks/known-bugs/W14306-a-role-without-rights-still-floods-by-ending-in-a-definers-notify.py) is expected to fail. Its control now floods a channel on which nobody listens, since the flood needs no routine any more.
