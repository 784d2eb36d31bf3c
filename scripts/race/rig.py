#!/usr/bin/env python3
"""rig.py up RIDERS REPLICAS | down | LOAD[:SETTING[/SETTING...]]...
m60 is 60,000 payments a second beside look-ups, c140 is 3,000 plain clients, and p250 pipelines.
A setting is like a1,b300: a letter for each switch. Settings take random turns of a second in one run."""
import collections, glob, json, os, random, shutil, statistics as st, struct, subprocess as sp, sys, time, urllib.request
E = os.environ.get
B = E("B", "target/release/ledgerline"); G = E("G", B); D = E("D", os.path.abspath("target/race-data"))
T = int(E("T", 3)); V = E("V", "")
SW = os.environ["SWITCHES"] = "/dev/shm/reads-switches"
def switch(text):
    v = [0] * 26
    for w in filter(None, text.replace("A", E("A", "")).replace("C", E("C", "")).split(",")): v[ord(w[0]) - 97] = int(w[1:] or 1)
    f = os.open(SW, os.O_RDWR | os.O_CREAT); os.pwrite(f, struct.pack("26I", *v), 0); os.close(f)
def down():
    sp.run([B, "down", "--dir", D], capture_output=True); shutil.rmtree(D, ignore_errors=True)
def status():
    return json.loads(sp.check_output([B, "status", "--json", "--dir", D]))
def threads(s, bench):
    out = []
    for n in s["nodes"] + [{"role": "bench", "pid": bench}]:
        for d in glob.glob(f"/proc/{n['pid']}/task/*"):
            try: out.append((n["role"][0], open(d + "/comm").read().strip()[:7], os.open(d + "/schedstat", os.O_RDONLY)))
            except FileNotFoundError: pass
    return out
LAST = {}
def snap(s, files):
    c = collections.Counter()
    for role, name, f in files:
        try: a = LAST[f] = os.pread(f, 99, 0).split()
        except OSError: a = LAST.get(f, [0, 0, 0])
        for k in role, role + "." + name:
            c[k + "!"] += int(a[0]); c[k + "?"] += int(a[1]); c[k + "#"] += int(a[2])
    c["w!"] = c["r!"] = 0
    for n in s["nodes"]:
        if n["role"] in ("writer", "replica"): c[n["role"][0] + "!"] += time.clock_gettime_ns(~n["pid"] << 3 | 2)
    n = next(n for n in s["nodes"] if n["role"] == "writer")
    for l in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(n["http"].rstrip("/") + "/metrics").read().decode().splitlines():
        if l[0] != "#" and ("bucket" not in l or "commit_stage" in l):
            k, v = l.rsplit(" ", 1); c[k.replace("ledgerline_", "")] = float(v)
    c["t"] = time.time()
    cpu = list(map(int, open("/proc/stat").readline().split()[1:]))
    c["idle"], c["steal"] = cpu[3] + cpu[4], cpu[7]
    return c
STAGES = ["execution", "batching", "planning", "shipping", "quorum", "counting", "waking", "reply"]
def describe(d):
    t = d["t"]; cores = lambda k: f"{d[k+'!']/t/1e9:.1f}+{d[k+'?']/t/1e9:.1f}"
    out = f"id{d['idle']/t/100:.0f} st{d['steal']/t/100:.1f} " + " ".join(r + cores(r) for r in "wsrb")
    if "b" in V: out += f" b{d['engine_batches_total']/t:.0f} e{d['confirmation_rounds_total']/t:.0f} m{d['net_sent_messages_total']/t:.0f} q{d['lock_waits_total']/t:.0f}"
    if "c" in V: out += "\n " + " ".join(f"{k[:-1]} {cores(k[:-1])}/{d[k[:-1]+'#']/t/1e3:.0f}" for k in sorted(d) if k[-1] == "!" and k[1] == "." and d[k] / t > 8e7)
    if "s" in V:
        def p99(s):
            b = sorted((float(k.split('le="')[1].split('"')[0]), v) for k, v in d.items() if "bucket" in k and f'"{s}"' in k)
            return next((1e3 * le for le, v in b if v >= .99 * b[-1][1]), 0)
        mean = lambda s: 1e3 * d['commit_stage_seconds_sum{stage="%s"}' % s] / (d['commit_stage_seconds_count{stage="%s"}' % s] or 1)
        out += "\n " + " ".join(f"{s[:2]}{mean(s):.2f}/{p99(s):.1f}" for s in STAGES)
    return out
def turn(s, spec):
    load, _, settings = spec.partition(":"); settings = settings.split("/")
    options = {"m": "-c 1000 --lookup-rate 100000 --lookup-clients 450 --lag", "n": "-c 1000 --lookup-rate 50000 --lookup-clients 450 --lag", "o": "-c 1000", "p": "-c 500 -p 16", "c": "-c 3000"}[load[0]].split() + (["-R", load[1:] + "000"] if int(load[1:]) else [])
    switch(settings[0])
    seconds, W = T * len(settings), int(E("W", 3))
    start = int(time.time() + (7 if load[0] == "c" else 5))
    p = sp.Popen([G, "bench", "--dsn", s["dsn"], "--quiet", "--json", "-", "--check", "payments", "--start-at", str(start), "--warmup", str(W), "-T", str(seconds), *options], stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    sums, when, order = collections.defaultdict(collections.Counter), collections.defaultdict(list), []
    until = lambda t: time.sleep(max(0, t - time.time()))
    until(start + W - .5); files = threads(s, p.pid)
    perf = E("PERF") and sp.Popen(E("PERF"), shell=True, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    until(start + W - .08); a = snap(s, files)
    for i in range(seconds):
        order = order or random.sample(settings, len(settings))
        switch(setting := order.pop())
        until(start + W + i + .92); b = snap(s, files)
        d = b.copy(); d.subtract(a); a = b; sums[setting].update(d); when[setting].append(W + i)
    text = p.communicate()[0]
    if perf: perf.wait()
    for f in files: os.close(f[2])
    report = json.loads(text[text.index("{"):])
    kinds = [k for k in ("payments", "lookups") if report["overall"][k]]
    print(load, *("{per_second:.0f} {p50_ms:.1f} {p99_ms:.1f}".format(**report["overall"][k]) for k in kinds), f"FAILED {p.returncode}" if p.returncode else "", "LATE" * (report["started_unix"] - start > .1))
    for setting in settings:
        col = lambda k, q: [report["timeline"][i][k][q] for i in when[setting]]
        print(f"[{setting}]", *(f"{st.median(col(k,'p50_ms')):.1f}/{st.median(col(k,'p99_ms')):.1f}/{max(col(k,'p99_ms')):.0f}" for k in kinds), describe(sums[setting]), flush=True)
import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
args = sys.argv[1:]
while args:
    word = args.pop(0)
    if word == "up":
        down(); switch("A")
        riders, replicas = args.pop(0), args.pop(0)
        sp.run([B, "up", "--detach", "--dir", D, "--port", "21800", "--cache-mb", E("CACHE", "2048"), "--replicas", replicas, "--storage-nodes", "9"], stdout=sp.DEVNULL, stderr=sp.DEVNULL, check=True)
        sp.run([G, "bench", "--dsn", status()["dsn"], "--riders", riders, "-T", "0"], capture_output=True, check=True)
    elif word == "down": down()
    elif "=" in word:
        k, v = word.split("=", 1); os.environ[k] = v; T = int(E("T", 3)); V = E("V", ""); B = E("B", B)
    elif word == "handovers": sp.run(f"grep -rhao --include=*.log 'waited .[0-9, ]*' {D} | cut -c8- | tail -6 | xargs", shell=True)
    elif word == "pids": print(",".join(str(n["pid"]) for n in status()["nodes"] if n["role"] == args[0])); args.pop(0)
    else: turn(status(), word)
