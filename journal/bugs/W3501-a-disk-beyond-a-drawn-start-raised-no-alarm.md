# W3501: a disk beyond a drawn start raised no alarm

Found by a scenario of the simulator, after N106's fix.

## How it showed
A site was put back, and used an epoch's number again. A disk of the first use returned with its orders damaged. In half of the runs its node waited for ever and logged why, but `DiskSetAside` did not fire. No release had this.

## Cause
A node gives its disk up only once another copy has reached its last slice. With drawn starts, the second use of an epoch may never reach the first's.

## Fix
If the disk lacks its epoch's cut, a slice that is 2³⁰ batches beyond the others' no longer holds it back. It is set aside with the alarm, as when they have passed it.
The bound was 2³⁵ at first, and the test then failed for about one change of timing in ten. In about one case in 2,000 the two starts are nearer than that, and the node waits until the next failover. Its files are kept.

## Test
`disks::a_disk_without_its_orders_reports_and_keeps_an_epoch_whose_number_was_used_again`.
