"""A disk that can fail: a small pass-through FUSE file system, which needs root and /dev/fuse but no library."""
import ctypes
import errno
import multiprocessing
import os
import shutil
import struct
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from rig import Cluster, Option, flags

LOOKUP, FORGET, GETATTR, SETATTR, UNLINK, RENAME, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC = 1, 2, 3, 4, 10, 12, 14, 15, 16, 17, 18, 20
FLUSH, INIT, OPENDIR, READDIR, RELEASEDIR, FSYNCDIR, CREATE, INTERRUPT, BATCH_FORGET = 25, 26, 27, 28, 29, 30, 35, 36, 42
DIRECT_IO, BIG_WRITES, SETS_SIZE = 1, 1 << 5, 1 << 3
# Is given "read" or "write", the file's name and the range of bytes. It returns an errno, or 0.
Fault = Callable[[str, str, range], int]


def enter_own_mounts() -> None:
    here = os.readlink("/proc/self/ns/mnt")
    if os.environ.get("CHECK_OUTER_MOUNTS", here) == here:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {"CHECK_OUTER_MOUNTS": here})


class FileSystem:
    """One flat folder. A node's number is that of a descriptor on its file, which stays open."""

    def __init__(self, folder: Path, fault: Fault) -> None:
        os.chdir(folder)
        self.fault, self.root = fault, os.open(".", os.O_RDONLY)
        self.nodes: dict[int, int] = {}
        self.names: dict[int, str] = {}
        self.listing: list[str] = []

    def attributes(self, node: int) -> bytes:
        it = os.fstat(self.root if node == 1 else node)
        return struct.pack("<6Q10I", it.st_ino, it.st_size, it.st_blocks, 0, 0, 0, 0, 0, 0, it.st_mode, it.st_nlink, 0, 0, 0, 4096, 0)

    def entry(self, name: str) -> bytes:
        inode = os.stat(name).st_ino
        if inode not in self.nodes:
            self.nodes[inode] = os.open(name, os.O_RDWR)
        node = self.nodes[inode]
        self.names[node] = name
        return struct.pack("<4Q2I", node, 0, 0, 0, 0, 0) + self.attributes(node)

    def answer(self, kind: int, node: int, body: bytes) -> bytes:
        def names(skipped: int) -> list[str]:
            return body[skipped:].decode().split("\0")

        if kind in (READ, WRITE):
            _, offset, size = struct.unpack_from("<QQI", body)
            if error := self.fault("read" if kind == READ else "write", self.names[node], range(offset, offset + size)):
                raise OSError(error, "the disk has failed")
            return os.pread(node, size, offset) if kind == READ else struct.pack("<II", os.pwrite(node, body[40:], offset), 0)
        if kind == INIT:
            return struct.pack("<4I2H2I", 7, 26, 0, BIG_WRITES, 64, 48, 1 << 17, 1).ljust(64, b"\0")
        if kind == LOOKUP:
            return self.entry(names(0)[0])
        if kind == SETATTR and struct.unpack_from("<I", body)[0] & SETS_SIZE:
            os.ftruncate(node, struct.unpack_from("<Q", body, 16)[0])
        if kind in (GETATTR, SETATTR):
            return bytes(16) + self.attributes(node)
        if kind in (OPEN, OPENDIR):
            return struct.pack("<QII", 0, DIRECT_IO * (kind == OPEN), 0)
        if kind == CREATE:
            Path(names(16)[0]).touch(0o600)
            return self.entry(names(16)[0]) + struct.pack("<QII", 0, DIRECT_IO, 0)
        if kind == READDIR:
            start = struct.unpack_from("<Q", body, 8)[0]
            self.listing = self.listing if start else sorted(os.listdir())
            listed = enumerate(self.listing[start : start + 32], start + 1)
            return b"".join(struct.pack("<QQII", 2, at, len(name), 8) + name.encode() + bytes(-len(name) % 8) for at, name in listed)
        if kind == STATFS:
            return struct.pack("<5Q4I", 1 << 23, 1 << 23, 1 << 23, 1 << 20, 1 << 20, 4096, 255, 4096, 0).ljust(80, b"\0")
        if kind == UNLINK:
            os.unlink(names(0)[0])
        elif kind == RENAME:
            os.rename(*names(8)[:2])
        elif kind not in (RELEASE, RELEASEDIR, FLUSH, FSYNC, FSYNCDIR):
            raise OSError(errno.ENOSYS, "not needed")
        return b""


def serve(device: int, folder: Path, fault: Fault) -> None:
    system = FileSystem(folder, fault)
    while True:
        request = os.read(device, 1 << 18)
        _, kind, unique, node = struct.unpack_from("<IIQQ", request)
        if kind in (FORGET, BATCH_FORGET, INTERRUPT):
            continue
        try:
            error, body = 0, system.answer(kind, node, request[40:])
        except OSError as failure:
            error, body = failure.errno or errno.EIO, b""
        try:
            os.write(device, struct.pack("<IiQ", 16 + len(body), -error, unique) + body)
        except FileNotFoundError:
            pass  # The caller has been killed.


class FailingDisks(Cluster):
    """The named storage nodes' disks show `fault` while `failing` is set. Their files are in `medium(name)`."""

    def __init__(self, names: list[str], fault: Fault, **options: Option) -> None:
        super().__init__(**options)
        forks = multiprocessing.get_context("fork")
        self.failing, self.names = forks.Event(), names
        self.servers = []
        # The first `up` is only for the cluster's file. The volume is then made afresh.
        self.up(*flags(**self.options))
        self.down()
        self.options = {}
        for folder in ("data", "run"):
            shutil.rmtree(self.dir / folder, ignore_errors=True)
        for name in names:
            for path in (self.medium(name), self.dir / "data" / name):
                path.mkdir(0o700, parents=True)
            device = os.open("/dev/fuse", os.O_RDWR)
            settings = f"fd={device},rootmode=40000,user_id=0,group_id=0"
            assert ctypes.CDLL(None).mount(b"disk", bytes(self.dir / "data" / name), b"fuse", 0, settings.encode()) == 0, "cannot mount"
            server = forks.Process(target=serve, args=(device, self.medium(name), lambda *io: self.failing.is_set() and fault(*io)), daemon=True)
            server.start()
            self.servers.append(server)
            os.close(device)

    def medium(self, name: str) -> Path:
        return self.dir / "media" / name

    def __exit__(self, *_: object) -> None:
        self.down()
        for name, server in zip(self.names, self.servers, strict=True):
            server.kill()
            subprocess.run(["umount", "--lazy", self.dir / "data" / name])
        shutil.rmtree(self.dir, ignore_errors=True)
