# A console token with `+`, `/` or `=` cannot log in from the page

Found by a model that tried the admitted bugs on real processes.

## How it showed
The page's own script gets 401 with the right base64 token, and 200 with a hexadecimal one. It needs: such a token.

## Cause
`request` in `console.js` encodes it, and `routes` compares it raw.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K257-a-base64-console-token-cannot-log-in.py) is expected to fail.
