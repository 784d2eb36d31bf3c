"""The faults. Each is a method of Strike, with underscores for the hyphens of its name."""

import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from time import monotonic as now
from typing import Any

import psycopg

from fleet import Fleet, until

PLAIN = """kill-writer pause-writer term-writer switchover cut-writer cut-writer-and-replica cut-replica kill-replica pause-replica kill-stores no-quorum
    thin-commit zone zone-and-node maze kill-all reboot-all empty-disk old-disk meta slow-link no-dial double-failover damage""".split()
DISKS = "power-all power-zone power-thin power-in-recovery fail-disk fail-all-disks hang-disk hang-quorum fill-disk fill-quorum".split()
ETCD = "etcd-member etcd-member-and-writer writer-without-etcd etcd-restart".split()
SEATS = "zone-for-good drain declare-lost flap pile".split()
GATEWAY = "kill-gateway term-gateway pause-gateway cut-gateway writer-and-gateway switchover-and-gateway".split()
STANDBY = "standby-databases standby-zone standby-all standby-and-writer".split()
GROUPS = {"plain": PLAIN, "gateway": GATEWAY, "standby": STANDBY, "disks": DISKS, "etcd": ETCD, "seats": SEATS, "none": []}
ALL = PLAIN + GATEWAY + STANDBY + DISKS + ETCD + SEATS
ALL += "writers-zone empty-etcd old-etcd empty-meta old-meta group-away power-in-repair rebuild archive-full archive-hung".split()
# These are healed as soon as they have struck.
BRIEF = """switchover no-quorum kill-all reboot-all empty-disk old-disk power-all power-in-recovery fail-all-disks power-in-repair rebuild
    power-thin""".split()
# Commits must go on while these last.
SURVIVABLE = {*PLAIN, *ETCD, *STANDBY, "writers-zone", "empty-meta", "archive-full", "archive-hung", "power-zone", "fail-disk", "hang-disk", "fill-disk"} - {
    "zone-and-node",
    "maze",
    "meta",
}
# None of these may cost the writer its role.
HARMLESS = "cut-replica", "kill-replica", "pause-replica", "etcd-member", "standby-databases", "standby-zone", "standby-all"
# On top of an unfinished repair these would go beyond the promises. They wait so many seconds for its end, or are left out.
NEED_HEALTH = dict.fromkeys(
    "kill-all reboot-all empty-disk old-disk damage empty-meta old-meta power-all power-in-recovery fail-all-disks power-thin".split(), 5
)
NEED_HEALTH |= {"power-in-repair": 8, "rebuild": 8} | dict.fromkeys(["zone-for-good", "declare-lost", "empty-etcd", "old-etcd"], 20)
# These harm no disk, so any number of them may overlap.
GENTLE = "kill-writer pause-writer term-writer kill-replica kill-stores thin-commit zone cut-writer cut-writer-and-replica maze meta".split()


class Strike:
    """One fault, with victims drawn for it."""

    def __init__(self, name: str, fleet: Fleet, r: random.Random) -> None:
        self.name, self.f, self.r = name, fleet, r
        self.writer = fleet.writer() or r.choice(fleet.dbs)
        self.replica, zone = r.choice([n for n in fleet.dbs if n != self.writer]), r.choice("abc")
        self.in_zone = [n for n in fleet.all if fleet.nodes[n]["zone"] == zone]
        self.some = r.sample(fleet.stores, len(fleet.stores) - 3)  # all storage nodes but three

    def run(self, hold: float) -> None:
        """With the chance `hold`, a survivable fault lasts until a commit has succeeded in spite of it."""
        f, name = self.f, self.name
        holds = name in SURVIVABLE and self.r.random() < hold and f.healthy()  # on top of an unfinished repair, commits may rightly wait
        f.log.put("begin", name=name, writer=self.writer, wall=time.strftime("%T"))
        if name not in NEED_HEALTH or until(f.healthy, NEED_HEALTH[name]):
            self.strike()
            if name in BRIEF:
                return
        self.wait(0.3, 4)
        if holds:
            if name in HARMLESS:
                f.log.put("kept", name=name, before=self.writer, after=f.writer())
            start = now()
            if self.demand(self.commits, 25):
                f.log.put("survived", name=name, start=start)

    def strike(self) -> None:
        getattr(self, self.name.replace("-", "_"))()

    def demand(self, test: Callable[[], object], seconds: float) -> bool:
        if not (met := until(test, seconds)):
            self.f.log.put("stuck", name=self.name, status=self.f.tool("status").stdout)
        return met

    def commits(self) -> bool:
        dsn = (self.f.dsns | self.f.through_gateway)["writer"]
        with suppress(psycopg.Error), psycopg.connect(dsn, autocommit=True, options="-c statement_timeout=2s") as link:
            link.execute("NOTIFY probe; SELECT pg_current_xact_id()")
            return True
        return False

    def wait(self, least: float, most: float) -> None:
        time.sleep(self.r.uniform(least, most))

    def kill_or_pause(self, *names: str) -> None:
        (self.f.kill if self.r.random() < 0.5 else self.f.pause)(*names)

    def perhaps_writer(self, chance: float) -> list[str]:
        return [self.writer] if self.r.random() < chance else []

    def perhaps_kill_writer_after(self, least: float, most: float) -> None:
        self.wait(least, most)
        self.f.kill(*self.perhaps_writer(0.5))

    def window(self) -> None:
        """Records a time in which no commit may be both sent and confirmed."""
        time.sleep(0.3)
        start = now()
        self.wait(1, 3)
        self.f.log.put("window", start=start)

    # Processes

    def kill_writer(self) -> None:
        self.f.kill(self.writer)

    def pause_writer(self) -> None:
        self.f.pause(self.writer)

    def term_writer(self) -> None:
        self.f.kill(self.writer, how=signal.SIGTERM)

    def kill_replica(self) -> None:
        self.f.kill(self.replica)

    def pause_replica(self) -> None:
        self.f.pause(self.replica)

    def kill_stores(self) -> None:
        self.kill_or_pause(*self.some[:2])

    def kill_all(self) -> None:
        self.f.kill(*self.f.all)

    def reboot_all(self) -> None:
        self.f.reboot(*self.f.all)

    def switchover(self) -> None:
        for _ in range(self.r.randint(1, 3)):
            self.f.log.put("switchover", code=self.f.tool("switchover").returncode)

    def double_failover(self) -> None:
        self.f.kill(self.writer)
        self.wait(0.02, 0.4)
        self.f.start(self.writer)
        self.kill_or_pause(self.replica)

    def no_quorum(self) -> None:
        self.f.pause(*self.some)
        self.window()

    def thin_commit(self) -> None:
        """The last commits reach few copies, and then the writer goes with some of those."""
        self.f.cut([self.writer], self.r.sample(self.f.stores, len(self.f.stores) - self.r.randint(1, 3)))
        self.wait(0.05, 0.6)
        self.kill_or_pause(self.writer, *self.some[: self.r.randint(0, 2)])

    def zone(self) -> None:
        if self.r.random() < 1 / 3:
            self.f.cut(self.in_zone)
        else:
            self.kill_or_pause(*self.in_zone)

    def writers_zone(self) -> None:
        self.in_zone = [n for n in self.f.all if self.f.nodes[n]["zone"] == self.f.nodes[self.writer]["zone"]]
        self.zone()

    def zone_and_node(self) -> None:
        f = self.f
        wipe = until(f.healthy, 5) and self.r.random() < 0.5
        lost = {self.writer, *self.in_zone, self.r.choice([n for n in f.stores if n not in self.in_zone])}
        f.kill(*lost)
        if wipe:
            for n in lost & set(f.stores):
                f.empty_disk(n)

    def group_away(self) -> None:
        """With 12 storage nodes, every copy of some groups: their pages cannot be read, while the writer stays confirmed."""
        self.kill_or_pause(*self.r.choice([self.f.stores[:6], self.f.stores[6:]]))
        self.wait(6, 14)

    # The gateway

    def kill_gateway(self) -> None:
        self.f.kill("gateway")

    def term_gateway(self) -> None:
        self.f.kill("gateway", how=signal.SIGTERM)

    def pause_gateway(self) -> None:
        self.f.pause("gateway")

    def cut_gateway(self) -> None:
        senders, receivers = self.r.sample([["gateway"], self.r.choice([[self.writer], [self.replica], self.f.dbs])], 2)
        self.f.cut(senders, receivers, how=self.r.choice(["drop_all", "refuse", "drop_some"]), one_way=self.r.random() < 0.4)
        self.wait(0, 5)

    def writer_and_gateway(self) -> None:
        """The gateway goes while it holds requests, or moves sessions."""
        self.kill_or_pause(self.writer)
        self.wait(0, 1.5)
        self.kill_or_pause("gateway")

    def switchover_and_gateway(self) -> None:
        """The gateway hears nothing of a switchover until it is over."""
        self.f.pause("gateway")
        self.switchover()

    # The standby region

    def stop_in_standby(self, chosen: Callable[[dict[str, Any]], object]) -> None:
        assert self.f.standby
        nodes = [node for node in self.f.standby.members() if node["pid"] and chosen(node)]
        self.f.standby.stop(nodes, self.r.choice([signal.SIGKILL, signal.SIGSTOP]))

    def standby_databases(self) -> None:
        """One of its two applies the source's log."""
        names = self.r.sample(["db-1", "db-2"], self.r.choice([1, 1, 2]))
        self.stop_in_standby(lambda node: node["name"] in names)

    def standby_zone(self) -> None:
        zone = self.r.choice("abc")
        self.stop_in_standby(lambda node: node["zone"] == zone)

    def standby_all(self) -> None:
        self.stop_in_standby(bool)

    def standby_and_writer(self) -> None:
        """The standby must pick the log up again across a cut of the source's."""
        self.standby_databases()
        self.thin_commit()

    # Changes of voters, with nine or more storage nodes

    def interrupt(self) -> None:
        Strike(self.r.choice(GENTLE), self.f, self.r).strike()

    def zone_for_good(self) -> None:
        """Commits must resume without a zone and a node, and again after the next failover."""
        f = self.f
        time.sleep(6)  # a node that has just returned can leave a tie
        lost = [*self.in_zone, self.r.choice([n for n in f.stores if n not in self.in_zone])]
        f.cut([self.writer], self.r.sample([n for n in f.stores if n not in lost], self.r.randint(0, 2)))
        self.wait(0, 0.5)
        f.kill(self.writer, *lost)
        f.mend()
        for n in set(lost) & set(f.stores):
            f.empty_disk(n)
        f.start(*f.dbs)
        if self.demand(self.commits, 60):
            self.wait(0, 2)
            f.kill(f.writer() or self.writer)
            self.demand(self.commits, 60)

    def drain(self) -> None:
        self.f.tool("drain", "--no-wait", self.some[0])
        self.wait(0, 2)
        self.interrupt()
        self.wait(0.5, 4)
        self.f.heal()
        self.wait(0, 3)
        self.demand(lambda: self.f.tool("drain", "--cancel", self.some[0]).returncode == 0, 45)

    def declare_lost(self) -> None:
        f, lost = self.f, self.one_or_two()
        f.kill(*lost, *self.perhaps_writer(0.5))
        for n in lost:
            f.empty_disk(n)
        self.wait(0, 3)
        f.log.put("declared", code=f.tool("declare-lost", *lost).returncode)
        self.perhaps_kill_writer_after(0, 1)

    def flap(self) -> None:
        """Nodes come and go about as fast as they are replaced."""
        for _ in range(4):
            self.kill_or_pause(*self.r.sample(self.some[:4], 2))
            self.perhaps_kill_writer_after(2.5, 4)
            self.f.heal()
            self.wait(0, 0.6)

    def pile(self) -> None:
        for _ in range(self.r.randint(3, 6)):
            self.interrupt()
            self.wait(0, 2)
            self.f.start(*self.r.sample(self.f.all, len(self.f.all) // 2))

    # The network

    def cut_off(self, *these: str) -> None:
        f, r = self.f, self.r
        those = [n for n in r.choice([f.all, f.all, f.stores, f.dbs]) if n not in these]
        senders, receivers = r.sample([list(these), those], 2)
        f.cut(senders, receivers, how=r.choice(["drop_all", "drop_all", "refuse", "drop_some"]), one_way=r.random() < 0.3)

    def cut_writer(self) -> None:
        self.cut_off(self.writer)

    def cut_replica(self) -> None:
        self.cut_off(self.replica)

    def cut_writer_and_replica(self) -> None:
        self.cut_off(self.writer, self.replica, self.some[0])

    def maze(self) -> None:
        f, r = self.f, self.r
        for _ in range(r.randint(4, 14)):
            f.cut([r.choice(f.dbs + f.all)], [r.choice(f.all)], how=r.choice(["drop_all", "refuse"]), one_way=r.random() < 0.5)

    def slow_link(self) -> None:
        self.f.slow(self.r.choice([self.writer, self.writer, self.some[0]]), self.r.choice(["5mbit", "30mbit"]))

    def no_dial(self) -> None:
        n = self.r.choice(self.f.all)
        self.f.cut([n], how="no_dial", one_way=True)
        self.f.kill(n)
        self.f.start(n)

    # Data folders

    def lose_disks(self, harmed: list[str], harm: Callable[[str], None]) -> None:
        (self.f.kill if self.r.random() < 0.5 else self.f.reboot)(*harmed, *self.perhaps_writer(0.6))
        for n in harmed:
            harm(n)

    def one_or_two(self) -> list[str]:
        return self.some[: self.r.randint(1, 2)]

    def empty_disk(self) -> None:
        self.lose_disks(self.one_or_two(), self.f.empty_disk)

    def old_disk(self) -> None:
        harmed = self.one_or_two()
        for n in harmed:
            self.f.copy_disk(n)
            self.wait(0.5, 2)
        self.lose_disks(harmed, self.f.old_disk)

    def damage(self) -> None:
        """One node's files get flipped bits while it runs."""
        victim = self.some[0]
        paths = list(self.f.data_dir(victim).iterdir())
        for path in self.r.sample(paths, min(8, len(paths))):
            with suppress(OSError, ValueError, IndexError), open(path, "r+b") as file:  # it may be empty, or gone by now
                file.seek(at := self.r.randrange(path.stat().st_size))
                byte = file.read(1)[0]
                file.seek(at)
                file.write(bytes([byte ^ 16]))
        self.f.harmed.add(victim)
        self.f.note("damage", victim)
        self.f.kill(*self.r.choice([[self.writer], [self.writer, victim], [self.replica]]))

    # The metadata store

    def meta(self) -> None:
        self.kill_or_pause(*self.f.metas, *self.perhaps_writer(0.3))

    def empty_meta(self) -> None:
        self.empty_store(self.f.status()["epoch"])

    empty_etcd = empty_meta

    def empty_store(self, epoch: int) -> None:
        """The writer must put the metadata back."""
        f = self.f
        f.kill(*f.metas)
        for n in f.metas:
            f.empty_disk(n)
        f.start(*f.metas)
        self.demand(lambda: (f.status().get("epoch") or 0) > epoch + 9999 and f.healthy(), 30)

    def old_etcd(self) -> None:
        """Every member is put back to before a failover or a repair. The store is then emptied, as the runbook says."""
        f = self.f
        f.kill(*f.metas)
        for n in f.metas:
            shutil.copytree(f.data_dir(n), f.root / f"old-{n}")
        f.start(*f.metas)
        f.kill(*self.r.choice([[self.writer], self.some[:1], [self.writer, self.some[0]]]))
        self.wait(4, 8)
        f.heal()
        self.demand(f.healthy, 60)
        epoch = f.status()["epoch"]
        f.kill(*f.metas)
        for n in f.metas:
            f.old_disk(n)
        f.start(*f.metas)
        self.wait(3, 10)
        self.demand(self.commits, 25)
        self.empty_store(epoch)

    def old_meta(self) -> None:
        """It is put back to a copy from before a failover, which may rightly leave the volume closed."""
        f = self.f
        f.copy_disk("meta")
        f.tool("switchover")
        self.wait(0.5, 2)
        f.kill("meta", *self.r.choice([[], f.dbs]))
        f.old_disk("meta")
        f.start("meta")

    def rebuild(self) -> None:
        """The embedded store is lost with every process, and perhaps with a zone's disks and one more."""
        f, r, some = self.f, self.r, self.some
        f.cut([self.writer], some[: r.randint(0, 4)])
        self.wait(0, 0.5)
        f.kill(*f.all)
        lost = sorted(set(r.choice([[], some[:1], self.in_zone + some[:1]])) & set(f.stores))
        for n in ["meta", *lost]:
            f.empty_disk(n)
        files = {n: f"{f.dir}/{n}.json" for n in f.stores if n not in lost}
        for n, path in files.items():
            with open(path, "w") as file:
                subprocess.run([f.binary, "inspect", "--json", f.data_dir(n)], stdout=file)
        f.start("meta")
        time.sleep(1)
        words = ["rebuild-metadata", *files.values()] + ["--lost", ",".join(lost)] * bool(lost)
        done = f.tool(*words)
        f.record_tool(f.tool(*words, "--disks-suffice") if done.returncode and "--disks-suffice" in done.stderr else done)
        f.heal()
        if not until(lambda: f.status()["writable"], 8) and (advice := re.search(r"vouch((?: store-\w+)+)", f.tool("status").stdout)):
            f.log.put("vouch", code=f.tool("vouch", *advice[1].split()).returncode)

    def etcd_member(self) -> None:
        member = self.r.choice(self.f.metas)
        if self.r.random() < 0.5:
            self.kill_or_pause(member)
        else:
            self.f.cut([member], self.r.choice([self.f.all, self.f.metas]))

    def etcd_member_and_writer(self) -> None:
        self.etcd_member()
        self.kill_or_pause(self.writer)

    def writer_without_etcd(self) -> None:
        self.f.cut([self.writer], self.f.metas)
        self.demand(lambda: self.f.writer() not in (None, self.writer), 30)

    def etcd_restart(self) -> None:
        self.f.kill(*self.f.metas)
        self.wait(0, 3)
        self.f.start(*self.f.metas)
        self.f.kill(self.writer)

    # File systems

    def power_all(self) -> None:
        self.f.power_cut(*self.f.disks)
        self.f.kill(*self.f.dbs)

    def power_zone(self) -> None:
        self.f.power_cut(*set(self.in_zone) & set(self.f.disks))
        self.f.kill(*self.in_zone)

    def power_thin(self) -> None:
        """Commits have only four copies, and those lose power."""
        self.f.cut(self.some[:2])
        self.wait(0.2, 2)
        self.power_all()

    def power_in_recovery(self) -> None:
        self.power_all()
        for _ in range(3):
            self.f.heal()
            self.wait(0.05, 2.5 if self.f.etcd else 0.8)
            self.power_all()

    def power_in_repair(self) -> None:
        """While segments are copied or seats change, with at most one bad disk."""
        f, r, first = self.f, self.r, self.some[0]
        away = r.choice([[first], [first], [n for n in f.stores if n in self.in_zone] + [first]])
        f.kill(*away)
        if r.random() < 0.4:
            f.empty_disk(first)
            f.start(*away)
            self.wait(0.3, 2.5)
        else:
            self.wait(2, 4.5)
            if r.random() < 0.4:
                f.start(*away)
                self.wait(0.2, 1.5)
        self.power_all()

    def fail_all_disks(self) -> None:
        self.f.fail_disks(*self.f.stores)
        self.f.kill(*self.f.dbs)

    def fail_disk(self) -> None:
        self.f.fail_disks(*self.one_or_two())
        self.perhaps_kill_writer_after(0, 3)

    def hang_disk(self) -> None:
        self.f.freeze_disks(*self.one_or_two())
        self.perhaps_kill_writer_after(0, 3)

    def fill_disk(self) -> None:
        self.f.fill_disks(*self.one_or_two())
        self.perhaps_kill_writer_after(0, 3)

    def hang_quorum(self) -> None:
        self.f.freeze_disks(*self.some)
        self.window()
        self.f.kill(*self.perhaps_writer(0.5))

    def fill_quorum(self) -> None:
        self.f.fill_disks(*self.some)
        self.perhaps_kill_writer_after(1.3, 3.3)

    def archive_full(self) -> None:
        self.f.fill_disks("archive")
        self.perhaps_kill_writer_after(2, 12)

    def archive_hung(self) -> None:
        self.f.freeze_disks("archive")
        self.perhaps_kill_writer_after(2, 12)
