#!/usr/bin/env python3
"""rig.py up RIDERS | down | TURN...   A turn is LOAD[:SETTINGS[/SETTINGS...]], such as p250:w7,a1 or c0.
p is 500 pipelining clients and c 3,000 plain ones; the number is thousands a second, or 0 for flat out.
Several settings take random turns of 0.25 s within one run."""
import ctypes, struct, collections, glob, json, os, random, shutil, subprocess as sp, sys, time, urllib.request
B = os.environ.get("B", "target/release/ledgerline")
G = os.environ.get("G", B)
D = os.environ.get("D", os.path.abspath("race-data"))
T = int(os.environ.get("T", 3))
V = os.environ.get("V", "csr")
SW = os.environ["SWITCHES"] = "/dev/shm/race-switches"
def switch(text):
    open(SW + ".w", "w").write(text.replace("A", os.environ.get("A", "")).replace(",", " ")); os.rename(SW + ".w", SW)
def down():
    sp.run([B, "down", "--dir", D], capture_output=True); shutil.rmtree(D, ignore_errors=True)
def status():
    return json.loads(sp.check_output([B, "status", "--json", "--dir", D]))
def snap(s, bench):
    c = collections.Counter()
    for n in s["nodes"] + [{"role": "bench", "pid": bench}]:
        for d in glob.glob(f"/proc/{n['pid']}/task/*"):
            try:
                name = open(d + "/comm").read().strip() if n["role"] == "writer" else n["role"]
                a = open(d + "/schedstat").read().split()
            except OSError:
                continue
            c[name] += int(a[0]); c[name + "?"] += int(a[1])
        if n["role"] == "writer":
            url = n["http"] if n["http"].startswith("http") else "http://" + n["http"]
            for l in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url.rstrip("/") + "/metrics").read().decode().splitlines():
                if l[0] != "#" and ("bucket" not in l or "commit_stage" in l):
                    k, v = l.rsplit(" ", 1); c[k.replace("ledgerline_", "")] = float(v)
            c["t"] = time.time()
            if os.path.exists(SW + ".sums"):
                c.update(dict(enumerate(json.load(open(SW + ".sums")))))
    cpu = list(map(int, open("/proc/stat").readline().split()[1:]))
    c["idle"], c["steal"] = cpu[3] + cpu[4], cpu[7]
    return c
def describe(d):
    n, t = d["engine_commits_total"] or 1, d["t"] or 1
    out = f"{n/t/1e3:.0f}k b{d['engine_batches_total']/t:.0f} id{d['idle']/t/100:.0f} st{d['steal']/t/100:.1f} q{100*d['lock_waits_total']/n:.1f}"
    if "c" in V:
        out += " us " + " ".join(f"{d[k]/1e3/n:.1f}" for k in ["sql", "sql?", "applier", "apply-worker", "volume", "net", "storage", "replica", "bench"])
    if "s" in V:
        stage = lambda s: 1e3 * d['commit_stage_seconds_sum{stage="%s"}' % s] / (d['commit_stage_seconds_count{stage="%s"}' % s] or 1)
        out += " ms " + " ".join(f"{stage(s):.1f}" for s in ["batching", "planning", "shipping", "quorum", "counting", "waking"])
    if "w" in V:
        out += " w " + " ".join(f"{d[k + '?']/1e3/n:.1f}" for k in ["applier", "apply-worker", "volume", "storage"])
    if "t" in V:
        def p99(s):
            b = sorted((float(k.split('le="')[1].split('"')[0]), v) for k, v in d.items() if isinstance(k, str) and "bucket" in k and f'"{s}"' in k)
            return next((1e3 * le for le, v in b if v >= .99 * b[-1][1]), 0)
        out += " t " + " ".join(f"{p99(s):.0f}" for s in ["execution", "batching", "planning", "shipping", "quorum", "counting", "waking"])
    if "r" in V and d[1]:
        ns = lambda r: " ".join(f"{d[i]/d[1]/10:.0f}" for i in r if d[i])
        out += f" rd {ns([3,17,6,7,8,15])}|{ns(range(32,48)) if 'e' in V else ''} tb{d[48]/d[0]:.1f}"
    return out
def turn(s, spec):
    load, _, settings = spec.partition(":"); settings = settings.split("/")
    options = {"p": "-c 500 -p 16", "d": "-c 500 -p 40", "c": "-c 3000", "h": "-c 500 -p 16 --hot one", "s": "-c 100 -p 16"}[load[0]].split() + (["-R", load[1:] + "000"] if int(load[1:]) else [])
    switch(settings[0])
    seconds = T * len(settings)
    start = int(time.time() + (7 if load[0] == "c" else 2.2))
    p = sp.Popen([G, "bench", "--dsn", s["dsn"], "--quiet", "--json", "-", "--check", "payments", "--start-at", str(start), "--warmup", "1", "-T", str(seconds), *options], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    sums, when = collections.defaultdict(collections.Counter), collections.defaultdict(list)
    step, order = 1 if int(load[1:]) else .5, []
    until = lambda t: time.sleep(max(0, t - time.time()))
    for i in range(int(seconds / step)):
        order = order or random.sample(settings, len(settings))
        until(start + .95 + i * step); switch(setting := order.pop()); schedule(s, setting.split(","))
        until(start + 1.03 + i * step); a = snap(s, p.pid)
        until(start + .91 + (i + 1) * step); b = snap(s, p.pid)
        b.subtract(a); sums[setting].update(b); when[setting].append(1 + int(i * step))
    text = p.communicate()[0]
    report = json.loads(text[text.index("{"):])
    r = report["overall"]["payments"]
    print(f"{load} {r['per_second']/1e3:.0f}k p50 {r['p50_ms']:.1f} p99 {r['p99_ms']:.1f}" + (f" FAILED {p.returncode}" if p.returncode else ""), end="\n" if len(settings) > 1 else " ")
    for setting in settings:
        each = "p99 " + ",".join(f"{report['timeline'][i]['payments']['p99_ms']:.0f}" for i in when[setting]) if step == 1 else ""
        print(f"[{setting}]{each}", describe(sums[setting]), flush=True)
def schedule(s, words):
    """x: short time slices for the writer's log threads; y: for storage's too; i: SCHED_IDLE for background threads."""
    for n in s["nodes"] if os.environ.get("SCHED") else []:
        for d in glob.glob(f"/proc/{n['pid']}/task/*") if n["role"] in ("writer", "storage") else []:
            try:
                tid = int(d.rsplit("/", 1)[1]); nice = os.getpriority(os.PRIO_PROCESS, tid)
                short = not nice and ("y" in words if n["role"] == "storage" else "x" in words and open(d + "/comm").read().strip() != "sql")
                ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, 5 if nice and "i" in words else 0, 0, nice, 0, 300000 * short, 0, 0), 0)
            except OSError:
                pass
args = sys.argv[1:]
while args:
    word = args.pop(0)
    if word == "up":
        down(); switch("")
        sp.run([B, "up", "--detach", "--dir", D, "--port", "22600", "--cache-mb", "8192", *os.environ.get("UP", "").split()], stdout=sp.DEVNULL, stderr=sp.DEVNULL, check=True)
        sp.run([G, "bench", "--dsn", status()["dsn"], "--riders", args.pop(0), "--warmup", "0", "-T", "3", "-c", "500", "-p", "16", "--check", "payments"], capture_output=True, check=True)
    elif word == "down":
        down()
    else:
        turn(status(), word)
