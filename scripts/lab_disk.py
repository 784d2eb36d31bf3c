"""Finds what limits a disk: writers of one block size, with or without syncs, and the device's counts every 2 s."""
import mmap, os, sys, time, multiprocessing as mp
def stats():
    f = next(l.split() for l in open("/proc/diskstats") if l.split()[2] == "vda")
    return [int(f[7]), int(f[9]) * 512 / 1e6, int(f[18]), int(f[14]), int(f[3])]
def writer(i, size, sync, end):
    fd = os.open(f"/tmp/labdisk{i}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    buf = mmap.mmap(-1, size); buf.write(os.urandom(size)); at = 0
    while time.time() < end:
        os.pwrite(fd, buf, at); at = (at + size) % (64 << 20)
        if sync: os.fdatasync(fd)
if __name__ == "__main__":
    for spec in sys.argv[1:]:
        kb, sync, seconds = map(int, spec.split(","))
        end = time.time() + seconds
        ps = [mp.Process(target=writer, args=(i, kb << 10, sync, end)) for i in range(6)]
        [p.start() for p in ps]; rows = []
        while time.time() < end - 1:
            a, t = stats(), time.time(); time.sleep(2); d = [(y - x) / (time.time() - t) for x, y in zip(a, stats())]
            rows.append("%.0f/%.0fMB/%.0f" % tuple(d[:3]))
        [p.join() for p in ps]; print(spec, *rows, flush=True)
