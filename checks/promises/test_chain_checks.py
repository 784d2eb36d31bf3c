"""Each rule of chain_checks.py on a doctored record."""
import unittest

from chain_checks import Op, digests, violations

TOKENS = [5003, 6004, 7005, 8006]  # their cells overlap, so their order matters


class Doctored(unittest.TestCase):
    """Step n is sent at n seconds, and acknowledged a tenth later. One read shows step 3."""

    def setUp(self) -> None:
        self.tokens = list(TOKENS)
        self.writes: list[Op] = [dict(type="advance", client="w", seq=step, node="w", token=token, step=step, commit_sent=step, end=step + .1, outcome="ok")
                                 for step, token in enumerate(TOKENS, 1)]
        self.reads: list[Op] = []
        self.read = self.add_read(3, 3.5)

    def add_read(self, step: int, at: float) -> Op:
        sums = [[table, "", got] for table, got in digests(TOKENS)[step].items()]
        self.reads.append(dict(type="scan", client="r", seq=1, session=1, node="r", follows=False, start=at, seen=at, sums=sums,
                               heads=[[step, TOKENS[step - 1]]] * 2))
        return self.reads[-1]

    def expect(self, *rules: str) -> None:
        self.assertEqual({rule for rule, _ in violations(self.writes + self.reads, self.tokens)}, set(rules))

    def test_honest(self) -> None:
        self.expect()

    def test_last_step_absent(self) -> None:
        self.tokens.pop()
        self.expect("lost")
        self.writes[-1]["outcome"] = "unknown"
        self.expect()
        self.add_read(4, 5)["follows"] = True
        self.expect("dirty-read")

    def test_refused_step_present(self) -> None:
        self.writes[1]["outcome"] = "failed"
        self.expect("failed-landed")

    def test_step_that_nobody_sent(self) -> None:
        self.tokens.append(1)
        self.expect("phantom")

    def test_step_shown_before_its_commit(self) -> None:
        self.add_read(4, 3.9)
        self.expect("dirty-read")

    def test_step_shown_that_a_failover_replaced(self) -> None:
        self.read["heads"] = [[3, 1]]
        self.expect("dirty-read")

    def test_only_a_follower_may_lag_and_not_at_the_end(self) -> None:
        self.read.update(start=4.11, seen=4.2)
        self.expect("stale-read")
        self.read["follows"] = True
        self.expect()
        self.read["last"] = True
        self.expect("stream-lacks")

    def test_follower_goes_back(self) -> None:
        self.add_read(2, 3.6)["follows"] = True
        self.expect("backwards")

    def test_snapshot_moves(self) -> None:
        self.read["heads"][1] = [4, TOKENS[3]]
        self.expect("snapshot-moved")

    def test_scan_misses_a_row(self) -> None:
        self.read["sums"][0][2][0] -= 1
        self.expect("wrong-rows")

    def test_stream_skips_repeats_reorders_or_splits(self) -> None:
        first, second, third, _ = TOKENS
        for applied in [first, third], [first, second, second, third], [second, first, third], [first, second]:
            for table in "cells", "trail":
                with self.subTest(applied=applied, table=table):
                    self.read.update(follows=True, sums=[[table, "", digests(applied)[-1][table]]])
                    self.expect("stream-torn")

    def test_forbidden_write_is_allowed(self) -> None:
        self.read["allowed"] = "UPDATE"
        self.expect("constraint")

    def test_index_differs_from_its_table(self) -> None:
        self.read["findings"] = [["missing_entry"]]
        self.expect("verify")
