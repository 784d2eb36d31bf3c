# W1703: the case of a setting's name made two roles differ

A model testing the mends of import found it. No release has it.

## How it showed
0.2.0 had imported a role with the setting `"App.T"`. After the upgrade, the same server's second database was refused for "other settings".

## Cause
0.2.0 stored the name in lower case, and names were compared exactly.

## Fix
Both sides' names are read in lower case.

## Test
`a_settings_name_is_the_same_in_either_case`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
