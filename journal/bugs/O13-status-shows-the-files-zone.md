# O13: `status` showed the file's zone, and not the one that placement uses

## How it showed
A node was added with the wrong zone, and the file was corrected without a restart. `status` showed the corrected zone
and HEALTHY, while groups had three copies there. The loss of that zone and a node closed the volume.

## Cause
The file's entry for a node replaced its registration, and the two were never compared.

## Fix
`status` shows a storage node's registered zone, and reports any node whose registered zone or address differs from the
file's. It also reports a name under which two disks answer the writer.

## Cost
A console compares with the file as its node read it, so after a node has moved it reports the difference until that
database node restarts.

## Test
`status_shows_the_zone_that_placement_uses_and_says_that_the_file_differs` in the cluster suite's `slips.rs`.
