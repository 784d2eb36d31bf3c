"""Disks that the database itself nearly fills, and journals that are smaller than a commit."""
import os
import shutil
from time import monotonic as now, sleep

from checks import RETRYABLE
from clients import Session
from cluster import Failure, until
from hazards import Documents, under_faults
from partitions import NET, expect, settle
from traps import ask

ANSWER_LIMIT, ROOM_LIMIT = 70, 110  # seconds: for a large statement, and for the runbook's "a minute or so"


def noise(pieces):
    """An expression for 64 bytes a piece, which do not compress."""
    return " || ".join(["sha512(random()::text::bytea)"] * pieces)


class Squeeze:
    """Leaves each storage node `free_mb` of its disk, and judges what is done with them."""

    def __init__(self, run, cluster, free_mb):
        self.run, self.cluster, self.given = run, cluster, free_mb << 20
        for name in cluster.names("storage"):
            cluster.must_have_own_disk(name)
            with open(cluster.data_dir(name) / "filler", "wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(cluster.data_dir(name)).free - self.given)
        cluster.note("fill disk", f"all but {free_mb} MB")
        run.commit("CREATE TABLE big (id bigint PRIMARY KEY, v bytea)", 10)

    def free(self):
        return sorted(shutil.disk_usage(self.cluster.data_dir(name)).free for name in self.cluster.names("storage"))

    def send(self, sql):
        """Returns whether it committed. The only other good answer is 53100."""
        answer = ask(Session(self.cluster.dsn, "read-write", ANSWER_LIMIT), sql)
        if isinstance(answer, str) and answer != "53100":
            raise Failure(f"`{sql[:40]}` gave {answer} within {ANSWER_LIMIT} s, with {[free >> 20 for free in self.free()]} MB free")
        return answer != "53100"

    def fill(self, value, most):
        """Until even one row is refused for good, and not only during a merge. Returns how many rows there are.

        Status must then say so within 5 s. A merge may end just then, so if a row goes in meanwhile, filling starts again."""
        count, rows, written, is_reported = 0, most, now(), False
        while now() < written + 6 + 5 and not is_reported:
            if self.send(f"INSERT INTO big SELECT id, {value} FROM generate_series({count}, {count + rows - 1}) id"):
                count, rows, written = count + rows, min(2 * rows, most), now()
            else:
                rows = max(rows // 2, 1)
                is_reported = now() >= written + 6 and self.cluster.status()["short_of_room"]
            sleep(0.1)
        self.cluster.note(f"53100 after {count} rows, with MB free:", *(free >> 20 for free in self.free()))
        expect(self.run, "status-lies", "inserts are refused, but `short_of_room` is false", is_reported)
        return count

    def must_hold(self, rows):
        sleep(1)  # from here on, a replica that answers must have them
        answers = {name: ask(Session(dsn, "any", ANSWER_LIMIT), "SELECT count(*) FROM big") for name, dsn in self.run.load.dsns.items()}
        expect(self.run, "vacuous", f"no node counted the rows: {answers}", not all(isinstance(got, str) for got in answers.values()))
        for name, got in answers.items():
            expect(self.run, "bulk-torn", f"{name} counts {got} rows, not {rows}", got == [[rows]] or isinstance(got, str) and got.startswith(RETRYABLE))

    def room_returns(self):
        since = now()
        if not self.run.wait(lambda: self.free()[2] > self.given / 2 and self.run.load.served("transfer", now() - 1), since + ROOM_LIMIT):
            raise Failure(f"after {ROOM_LIMIT} s, {[free >> 20 for free in self.free()]} of {self.given >> 20} MB are free, and"
                          f" transfers {'go on' if self.run.load.served('transfer', now() - 1) else 'are refused'}")
        self.cluster.note(f"the room came back in {now() - since:.0f} s")
        self.run.await_writes(self.cluster.kill(self.cluster.writer()))
        settle(self.run)


def large_delete(run, cluster):
    """A DELETE that touches every page. It may be refused, but must answer, and leave room for the DROP."""
    disks = Squeeze(run, cluster, 400)
    rows = disks.fill("sha256(id::text::bytea)", 100_000)
    disks.must_hold(rows * 3 // 4 if disks.send("DELETE FROM big WHERE id % 4 = 0") else rows)
    run.commit("DROP TABLE big", 45)
    disks.room_returns()


def large_commit(run, cluster):
    """One transaction that is larger than the free space, before and after a failover."""
    disks = Squeeze(run, cluster, 130)
    for _ in range(2):
        expect(run, "wrong-reply", "197 MB were committed to disks with 130 MB",
               not disks.send(f"INSERT INTO big SELECT id, {noise(14)} FROM generate_series(1, 220000) id"))
        disks.must_hold(0)
        disks.room_returns()


def deleted_values(run, cluster):
    disks = Squeeze(run, cluster, 100)
    disks.fill(f"(SELECT string_agg({noise(1)}, '') FROM generate_series(id, id + 6249))", 2)
    run.commit("DELETE FROM big", ANSWER_LIMIT)
    disks.must_hold(0)
    run.commit("DROP TABLE big", 45)
    disks.room_returns()


def drop_and_fail_over(run, cluster):
    """The writer is lost once it has freed the table's pages. Its successor must erase them."""
    disks = Squeeze(run, cluster, 100)
    disks.fill(f"{noise(3)} || repeat('x', 1700)::bytea", 2500)
    before = cluster.metric(writer := cluster.writer(), "pages_freed")
    run.commit("DROP TABLE big", 45)
    expect(run, "vacuous", "the writer freed no pages", until(lambda: cluster.metric(writer, "pages_freed") > before + 1000, 30))
    cluster.kill(writer, *run.storage()[:2])
    cluster.heal()
    disks.room_returns()


class Oversize(Documents):
    """Values near the size that fits the journals of some nodes and not of others, and far above it."""

    def length(self):
        return int(self.random.choice([1.35, 1.4, 1.45, 1.5, 1.55, 3, 6]) * 2**20)


TIGHT = NET, "--disk-mb=500", "--journal-mb=8", "--groups=16", "--cache-mb=128"

SCENARIOS = {
    "nearly-full-delete": (large_delete, 6, *TIGHT, "--journal-mb=16", "--groups=40"),
    "nearly-full-commit": (large_commit, 6, *TIGHT, "--journal-mb=16", "--groups=40"),
    "nearly-full-values": (deleted_values, 6, *TIGHT), "nearly-full-failover": (drop_and_fail_over, 6, *TIGHT),
    "small-journals": (under_faults({"documents": Oversize}, think=0.5), 9, "--groups=8", "--journal-mb=1"),
}
