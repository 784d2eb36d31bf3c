"""How the checker tells that a process has ended: python -m unittest"""
import unittest
from unittest.mock import patch

import cluster  # noqa: F401 (it puts the package on the path)
from cluster_rig import processes


def seems_alive(threads: int) -> bool:
    """Of a process whose first thread has ended, and is the only one that a listing shows."""
    fields = ["Z", *["0"] * 16, str(threads), "0", "777"]
    with patch("cluster_rig.processes.stat", return_value=fields), patch("os.listdir", return_value=["5"]):
        return bool(processes.states((5, "777")))


class Ending(unittest.TestCase):
    def test_threads_that_a_listing_misses_keep_a_process_alive(self) -> None:
        self.assertTrue(seems_alive(threads=3))

    def test_a_zombie_has_ended(self) -> None:
        self.assertFalse(seems_alive(threads=1))
