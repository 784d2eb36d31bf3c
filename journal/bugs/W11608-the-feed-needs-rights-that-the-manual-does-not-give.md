# W11608: the feed needs rights that the manual did not give

## How it showed
A model testing the manual's assumptions gave the source's database nodes just the rights that the page listed. They could put no object of the feed.

## Cause
The page left out that they list the archive's timelines, and read their own one's marker.

## Fix
The manual was wrong, and not the code: the marker is what tells a wrong key or a bare mount point. The nodes now read the handovers as well. The page lists get and list, and the put among the terms.

## Test
None in the suites. The finder's script takes the rights from the page.
