# O111, W1203: a renewal in a partial copy lost the authority or the hosts

Found by two models testing the operator's tools.

## How it showed
`certs` in a folder with only `ca.key` replaced that key. In a folder without the undocumented file `hosts` it issued a certificate for none of the cluster's hosts, which running nodes took up.

## Cause
Each missing file was taken to mean that there had been nothing before.

## Fix
A new authority is refused in a folder that has either key. The hosts are read from the last certificate itself. W1304 covers a folder that lacks that too.

## Test
`a_renewal_in_a_partial_copy_keeps_the_authority_and_the_hosts`.
