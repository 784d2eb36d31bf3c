"""`Squeeze.fill` against scripted clusters. Run with `python -m unittest test_room`."""
import unittest
from unittest.mock import Mock, patch

from room import Squeeze


def judge(takes_rows, says_short):
    """The rules broken by a cluster that is given as two functions of the time."""
    clock, disks = Mock(now=0), Squeeze.__new__(Squeeze)

    def sleep(seconds):
        clock.now += seconds

    def status():
        sleep(0.3)
        return {"short_of_room": says_short(clock.now)}

    disks.run, disks.cluster = Mock(problems=[]), Mock(status=status)
    disks.send, disks.free = lambda _: takes_rows(clock.now), list
    with patch("room.now", lambda: clock.now), patch("room.sleep", sleep):
        disks.fill("''", 8)
    return [rule for rule, _ in disks.run.problems]


def with_a_respite(at):
    return at < 1 or 7.15 < at < 13


class Fill(unittest.TestCase):
    def test_room_that_comes_back_is_no_lie(self):
        self.assertEqual(judge(with_a_respite, lambda at: not with_a_respite(at)), [])

    def test_silence_is_a_lie(self):
        self.assertEqual(judge(lambda at: at < 1, lambda at: False), ["status-lies"])
        self.assertEqual(judge(with_a_respite, lambda at: False), ["status-lies"])

    def test_status_has_five_seconds(self):
        self.assertEqual(judge(lambda at: at < 1, lambda at: at > 11.5), [])
        self.assertEqual(judge(lambda at: at < 1, lambda at: at > 12.6), ["status-lies"])


if __name__ == "__main__":
    unittest.main()
