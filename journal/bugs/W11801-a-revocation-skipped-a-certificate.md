# A revocation skipped a certificate after a byte order mark

Found by a model testing upgrades and the operator's tools.

## How it showed
`certs --revoke` on a file of two stolen certificates succeeded, and the first key still got in.

## Cause
The PEM reader passes over any line that it does not take for a beginning, and the command demanded only one certificate.

## Fix
Byte order marks are removed from every file of certificates or keys. A revocation also counts the file's first and last lines, changes nothing unless it has read them all, and names each certificate that it revokes.

## Test
Those of `config/certificates/revoke.rs`, with marks, CRLF, indented, cut and joined lines.
