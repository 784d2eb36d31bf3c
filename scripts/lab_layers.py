"""Imitates six storage nodes on one disk, without Ledgerline. Each has a journal, which overwrites 256 KB and syncs every 4 ms,
and writes layer files of random bytes. Prints for each 2 s: MB/s of layers, and the journals' mean fsync in ms.
Arguments: seconds, MB/s of layers for all six, and what becomes of files: keep, cut (two in three are freed in steps) or reuse."""
import mmap, os, shutil, sys, time, multiprocessing as mp
seconds, rate, fate = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
D = "/tmp/lablayers"; os.makedirs(D); end = time.time() + seconds
c = mp.Array("d", 3)
def add(i, x):
    with c.get_lock(): c[i] += x
def journal(i):
    fd = os.open(f"{D}/j{i}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    buf = mmap.mmap(-1, 256 << 10); buf.write(os.urandom(256 << 10)); at = 0
    while (t := time.time()) < end:
        os.pwrite(fd, buf, at); at = (at + len(buf)) % (256 << 20); os.fdatasync(fd)
        took = time.time() - t; add(1, took); add(2, 1); time.sleep(max(0, .004 - took))
def free(q):
    while (name := q.get()):
        for left in range(62, -1, -2): os.truncate(name, left << 20); time.sleep(.004)
def layers(i, q):
    data, n, began, done = os.urandom(256 << 10), 0, time.time(), 0
    while time.time() < end:
        n += 1; name = f"{D}/l{i}-{n % 3 if fate == 'reuse' and n % 3 else n + 3}"
        fd = os.open(name, os.O_RDWR | os.O_CREAT)
        for k in range(256):
            os.pwrite(fd, data, k << 18); os.posix_fadvise(fd, k << 18, 1 << 18, os.POSIX_FADV_DONTNEED)
            if k % 4 == 3:
                os.fdatasync(fd); add(0, 1.048); done += 1.048; time.sleep(max(0, began + done / (rate / 6) - time.time()))
        os.close(fd)
        if fate == "cut" and n % 3: q.put(name)
    q.put(None)
qs = [mp.Queue() for _ in range(6)]
ps = [mp.Process(target=f, args=a) for i in range(6) for f, a in ((journal, (i,)), (layers, (i, qs[i])), (free, (qs[i],)))]
[p.start() for p in ps]; rows = []
while time.time() < end - 1:
    a = c[:]; time.sleep(2); d = [y - x for x, y in zip(a, c[:])]; rows.append("%.0f/%.1f" % (d[0] / 2, d[1] * 1e3 / max(d[2], 1)))
[p.join() for p in ps]; print(sys.argv[1:], *rows, flush=True); shutil.rmtree(D)
