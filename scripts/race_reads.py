#!/usr/bin/env python3
"""Races the switches of host/src/knobs.rs in one cluster: race_reads.py LOAD:SETTING,SETTING ...  A setting is Knob=1+Knob=2."""
import ctypes, json, mmap, os, re, shutil, statistics, struct, subprocess, sys, tempfile, time
from argparse import Namespace
from collections import Counter
from pathlib import Path
from benchmark_rig import ROOT, Ledgerline, output

source = (ROOT / "crates/host/src/knobs.rs").read_text()
K, T = (re.findall(r"\w+", re.search(r"enum %s \{(.*?)\}" % it, source, re.S)[1]) for it in "KT")
folder = Path(tempfile.mkdtemp(prefix="race-"))
knobs = tempfile.NamedTemporaryFile(dir="/dev/shm"); knobs.truncate(128 * 65 * 8)
words = memoryview(mmap.mmap(knobs.fileno(), 0)).cast("Q")
os.environ["LL_KNOBS"] = knobs.name
env = os.environ.get
BINARY, EACH = env("BINARY", "target/release/ledgerline"), int(env("EACH", 3))
args = Namespace(binary=BINARY, port=21800, replicas=int(env("REPLICAS", 15)), storage_nodes=9, cache_mb=2048, up="")
target = Ledgerline(args, folder / "cluster")
libc = ctypes.CDLL(None)

def threads():
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            try: yield node["role"][0] + "." + (task / "comm").read_text().strip()[:4], task
            except OSError: pass

def sample(tasks):
    found = Counter(at=time.time(), steal=int(open("/proc/stat").read().split()[8]))
    for name, task in tasks:
        try:
            for i, value in enumerate((task / "schedstat").read_text().split()): found[name, i] += int(value)
        except OSError: pass
    for i, name in enumerate(T):
        for j in (0, 1): found[name, j] = sum(words[128 * s + 2 * i + j] for s in range(1, 65))
    return found

sliced = set()
def apply(setting, tasks):
    values = dict((part.split("=") + ["1"])[:2] for part in setting.strip("!").split("+") if part != "base")
    assert all(it in K or "." in it for it in values), values
    for i, name in enumerate(K): words[i] = int(values.get(name, 0))
    for name, task in tasks:  # "s.net" gives those threads of the cluster a short time slice.
        short = name in values or "*" + name[1:] in values
        if short != (task in sliced):
            sliced.symmetric_difference_update([task])
            libc.syscall(314, int(task.name), struct.pack("IIQiIQQQ", 48, 0, 0, 0, 0, 100_000 * short, 0, 0), 0)

def race(load, settings):
    seconds, start = EACH * len(settings), int(time.time()) + 4
    bench = {"many": "--rate 60000 --clients 1000 --lookup-rate 100000 --lookup-clients 450",
             "few": "--rate 2000 --clients 50 --lookup-rate 5000 --lookup-clients 45",
             "piped": "--rate 60000 --clients 1000 --lookup-rate 500000 --lookup-clients 120 --lookup-pipeline 64",
             "one": "--rate 30000 --clients 1000 --lookup-rate 500 --lookup-clients 1"}.get(load)
    warm = int(env("WARM", 4)) if bench else 1
    if bench:
        command = [BINARY, "bench", "--dsn", target.dsn, "--quiet", "--json", "-", "--check", "payments", "--start-at", start, "--warmup", 0, "--seconds", seconds + warm, *bench.split()]
    elif load == "sysbench":
        user, password, database = re.match(r"postgresql://([^:]+):([^@]+)@[^/]+/(\w+)", target.dsn).groups()
        port = output("psql", target.dsn, "-XAtc", r"\echo :PORT").strip()
        command = ["sysbench", "oltp_read_write", "--db-driver=pgsql", "--pgsql-host=127.0.0.1", f"--pgsql-port={port}", f"--pgsql-user={user}", f"--pgsql-password={password}", f"--pgsql-db={database}", "--tables=4", "--table-size=250000"]
        output(*command, "--threads=4", "prepare")
        command += ["--threads=128", f"--time={seconds + 2}", "--report-interval=1", "--rand-type=uniform", "run"]
        start = time.time() + 0.3
    else:
        psql = ["psql", target.dsn, "-XAtq", "-v", "ON_ERROR_STOP=1"]
        script, clients = (load.split("@") + [256])[:2]
        if script == "tpcc":
            at = ROOT / "workloads/tpcc"
            output(*psql, "-v", "warehouses=8", "-f", at / "schema.sql")
            for it in [subprocess.Popen([*psql, "-v", f"w={w}", "-f", at / "warehouse.sql"]) for w in range(1, 9)]: it.wait()
            output(*psql, "-f", at / "indexes.sql")
            files = ["-D", "warehouses=8", *(f"--file={at / s}.pgbench@{w}" for s, w in {"new-order": 45, "payment": 43, "order-status": 4, "delivery": 40, "stock-level": 4}.items())]
        else:
            if not output(*psql, "-c", "SELECT to_regclass('wallets')").strip():
                output(*psql, "-f", ROOT / "workloads/assorted/schema.sql", "-c", "ANALYZE wallets, books")
            files = ["-r", "-f", ROOT / f"workloads/assorted/{script}.pgbench"]
        command = ["pgbench", "-n", "-M", "prepared", "-c", clients, "-j", 8, "-P", 1, "-T", seconds + 2, *files, target.dsn]
        start = time.time()
    process = subprocess.Popen(list(map(str, command)), text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    time.sleep(max(0, start + warm - 0.3 - time.time()))
    tasks, used = list(threads()), []
    for i, setting in enumerate(settings):
        begins = start + warm + i * EACH
        time.sleep(max(0, begins - time.time())); apply(setting, tasks)
        time.sleep(max(0, begins + 0.7 - time.time())); before = sample(tasks)
        time.sleep(max(0, begins + EACH - 0.1 - time.time())); after = sample(tasks)
        after.subtract(before); used.append(after)
    text = process.communicate()[0]
    apply("base", tasks)
    if process.returncode: print("FAILED", text[-300:])
    print("#", load)
    for i, (setting, it) in enumerate(zip(settings, used)):
        span = slice(warm + i * EACH + 1, warm + (i + 1) * EACH)
        if bench:
            rows = json.JSONDecoder().raw_decode(text[text.index("{"):])[0]["timeline"][span]
            mean = lambda kind, key: statistics.mean(row[kind][key] for row in rows)
            line = f"L {mean('lookups', 'p50_ms'):.2f}/{mean('lookups', 'p99_ms'):.1f} P {mean('payments', 'p50_ms'):.1f}/{mean('payments', 'p99_ms'):.1f}"
        else:
            line = "%.0f/s" % statistics.mean([float(a or b) for a, b in re.findall(r"tps: ([\d.]+)|s, ([\d.]+) tps", text)][span] or [0])
        names, ns = {name for name, _ in tasks}, it["at"] * 1e9
        cores = " ".join(f"{role}{sum(it[n, 0] for n in names if n[0] == role) / ns:.1f}" for role in "wsr")
        print(setting, line, cores, f"st{it['steal'] / 100 / it['at']:.1f}", *(f"{n[0]}{it[n, 0] / it[n, 1] / 1e3:.0f}x{it[n, 1] / it['at'] / 1e3:.1f}k" for n in ("Fresh", "EFourth") if it[n, 1] > 900))
        if "!" in setting:
            print(" ", *(f"{n} {it[n, 0] / it[n, 1] / 1e3:.0f}" for n in T if it[n, 1] > 50))
            print(" ", *(f"{n} {it[n, 0] / ns:.2f}/{it[n, 1] / ns:.2f}/{it[n, 2] / it['at'] / 1e3:.0f}k" for n in sorted(names) if it[n, 0] / ns > 0.04 and n[2:] in ("net", "sql", "feed", "poll", "volu", "echo")))
    if "hot" in load: print(*re.findall(r"^ +([\d.]+) +\d+ +[A-Z]", text, re.M))
    sys.stdout.flush()

try:
    target.run_with(2048, cold=False)
    output(BINARY, "bench", "--dsn", target.dsn, "--seconds", 0, "--riders", env("RIDERS", 1000000), "--quiet")
    nodes = target.nodes()
    for word in sys.argv[1:]:
        load, settings = word.split(":")
        race(load, settings.split(","))
finally:
    target.stop()
    shutil.rmtree(folder)
