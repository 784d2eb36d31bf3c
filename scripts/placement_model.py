#!/usr/bin/env python3
"""Counts the groups and nodes that a batch of payments touches, under four ways to place pages.

It ages Farepath's ledger at a ten-thousandth of its size, page by page, with groups that shrink alike.
journal/narrow-stripes.md has the results.
"""

import random
import statistics
from collections.abc import Callable

RIDERS, DRIVERS = 4000, 400
GROUP_PAGES, STRIPE = 131, 4  # 10 GB, scaled
ACCOUNT_PAGES = 16  # 1.3 GB, scaled
ENTRIES_PER_LEAF, PAYMENTS_PER_LEAF = 450, 280  # 84 bytes a ride, as in the aged ledger
BATCH = 180  # 3 ms at 60,000 a second


def age(rides: int, moves_full_leaves: bool) -> tuple[list[int], int, int, float]:
    """Returns each account's newest leaf, the newest of the payments, all pages, and the bytes moved for a ride."""
    newest = [ACCOUNT_PAGES + at for at in range(RIDERS + DRIVERS)]
    fill = [random.randrange(ENTRIES_PER_LEAF) for _ in newest]
    pages = last = newest[-1] + 1
    moved = 0
    for ride in range(rides * RIDERS):
        for account in random.randrange(RIDERS), RIDERS + random.randrange(DRIVERS):
            fill[account] = (fill[account] + 1) % ENTRIES_PER_LEAF
            if fill[account] == 0:
                pages += 1
                if moves_full_leaves:
                    moved += 8192
                else:
                    newest[account] = pages
        # The payments and the cities' entries grow at a few ends, which simply move on.
        pages += (ride % PAYMENTS_PER_LEAF == 0) + (ride % ENTRIES_PER_LEAF == 0)
        last = pages
    return newest, last, pages, moved / (rides * RIDERS)


def narrow(page: int) -> int:
    return page // (GROUP_PAGES * STRIPE) * STRIPE + page % STRIPE


def spread(nodes: int) -> Callable[[int], list[tuple[int, int]]]:
    """Six lanes, in each of which a group goes to one of the emptiest nodes."""
    size = nodes // 6
    lanes = [[node for _ in range(2000 // size + 1) for node in random.sample(range(size), size)] for _ in range(6)]
    return lambda group: [(at, lane[group]) for at, lane in enumerate(lanes)]


def main() -> None:
    random.seed(1)
    hot_groups = narrow(ACCOUNT_PAGES + RIDERS + DRIVERS) // STRIPE * STRIPE + STRIPE
    ledgers = {moves: age(1150, moves) for moves in (False, True)}
    for name, moves in ("one wide stripe", False), ("narrow stripes", False), ("by heat", True), ("by heat, seated", True):
        newest, last, pages, moved = ledgers[moves]
        for random_keys in False, True:
            figures = []
            for nodes in 300, 1000:
                seats, touched, reached = spread(nodes), [], []
                for _ in range(200):
                    batch = [7, last]
                    for _ in range(BATCH):
                        batch += [random.randrange(ACCOUNT_PAGES), newest[random.randrange(RIDERS)], newest[RIDERS + random.randrange(DRIVERS)]]
                        batch += [random.randrange(pages)] * random_keys
                    if name == "one wide stripe":
                        # At full size the accounts lie in all groups too, and a payment changes two of them.
                        groups = {random.randrange(400) for _ in range(len(batch) + BATCH)}
                    else:
                        groups = set(map(narrow, batch))
                    seated = {it % STRIPE if name.endswith("seated") and it < hot_groups else it for it in groups}
                    touched.append(len(groups))
                    reached.append(len({node for group in seated for node in seats(group)}))
                figures.append(f"{statistics.mean(reached):.0f} of {nodes} nodes")
            print(f"{name}, {'random' if random_keys else 'rising'} keys: {statistics.mean(touched):.0f} of {pages // GROUP_PAGES} groups,",
                  ", ".join(figures), f"; {moved:.0f} more bytes of log; {hot_groups} hot groups")


if __name__ == "__main__":
    main()
