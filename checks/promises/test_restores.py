"""The rules of restores.py, on doctored restores: python -m unittest"""
import unittest
from typing import Any

import test_checks
from checks import Record, row_of
from restores import violations

MOMENT = 10.025  # transfer 100 has sent its COMMIT, and has had no answer


class Restores(unittest.TestCase):
    def setUp(self) -> None:
        self.honest = test_checks.Doctored()
        self.honest.setUp()

    def rules(self, transfers: list[Any], accounts_of: list[Any] | None = None) -> set[str]:
        record = Record(self.honest.t + self.honest.r, [], self.honest.final, ["r"])
        state = {"accounts": test_checks.state(accounts_of or transfers), "ledger": [row_of(op) for op in transfers]}
        return {rule for rule, _ in violations(record, MOMENT, state)}

    def test_a_commit_that_was_under_way_may_be_there_or_not(self) -> None:
        self.assertEqual((self.rules(self.honest.t[:100]), self.rules(self.honest.t[:101])), (set(), set()))

    def test_an_acknowledged_commit_must_be_there(self) -> None:
        self.honest.r.clear()
        self.assertEqual(self.rules(self.honest.t[:99]), {"restore-lacks"})

    def test_a_commit_that_only_a_reader_was_shown_must_be_there(self) -> None:
        self.honest.t[99]["outcome"] = "unknown"
        self.assertEqual(self.rules(self.honest.t[:99]), {"restore-lacks"})

    def test_a_later_commit_must_not_be_there(self) -> None:
        self.assertEqual(self.rules(self.honest.t[:102]), {"restore-too-late"})

    def test_half_a_transfer_is_torn(self) -> None:
        self.assertEqual(self.rules(self.honest.t[:100], accounts_of=self.honest.t[:101]), {"restore-torn"})

    def test_a_commit_that_recovery_annulled_is_torn(self) -> None:
        self.honest.keep(self.honest.t[:100])
        self.assertEqual(self.rules(self.honest.t[:101]), {"restore-torn"})
