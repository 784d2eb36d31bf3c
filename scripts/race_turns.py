#!/usr/bin/env python3
"""Settings take turns in one cluster: race_turns.py RIDERS TURN_S SETTLE_S ROUNDS 'A=1,B=2' ... -- 'bench arguments' ..."""
import collections, glob, json, math, os, random, shlex, shutil, statistics as st, subprocess as sp, sys, tempfile, time
riders, turn, settle, rounds, *a = sys.argv[1:]
turn, settle, rounds, i = float(turn), float(settle), int(rounds), a.index('--')
B = os.environ.get('BIN', 'target/release/ledgerline')
def threads(pid):
    r = {}
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try: r[t, open(t+'/comm').read().strip()] = int(open(t+'/schedstat').read().split()[0])/1e3
        except (OSError, IndexError): pass
    return r
def pids(d):
    for p in glob.glob('/proc/[0-9]*'):
        try:
            if d in open(p+'/cmdline').read(): yield int(p[6:])
        except OSError: pass
top = os.path.abspath(tempfile.mkdtemp(dir='.')); d = top+'/c'; os.environ['KNOBS'] = top+'/k'
def switch(s):
    with open(top+'/n', 'w') as f: f.write(s)
    os.replace(top+'/n', top+'/k')
until = lambda t: time.sleep(max(0, t-time.time()))
try:
    sp.run(f"{B} up --dir {d} --detach --port 26600 --storage-nodes 6 {os.environ.get('UP','--replicas 2 --cache-mb 16384')} && {B} bench --dir {d} --riders {riders} -T 0 -q --check payments", shell=True, capture_output=True, check=True)
    w = max(pids(d), key=lambda p: sum(v for k, v in threads(p).items() if k[1] == 'applier'))
    for load in a[i+1:]:
        hogs = [sp.Popen(['sh', '-c', 'while :; do :; done']) for _ in range(8 if load.startswith('busy') else 0)]
        args = shlex.split(load.removeprefix('busy'))
        order = [s for _ in range(rounds) for s in random.sample(a[:i], i)]
        fine = turn < 1
        if fine: order = [' '.join(a[:i])] * len(order)
        start = int(time.time()) + 4; switch(a[0])
        p = sp.Popen([B, 'bench', '--dir', d, '-q', '-T', str(math.ceil(len(order)*turn)), '--warmup', '2', '--start-at', str(start), '--check', 'payments', '--json', top+'/j']+args, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        seen = []
        until(start+2); open(top+'/k.log', 'w').close()
        for k, s in enumerate(order):
            at = 2 + k*turn; until(start+at); switch(s); until(start+at+settle)
            t0, c0 = time.time(), threads(w); until(start+at+turn); t1, c1 = time.time(), threads(w)
            used = lambda f: sum(v-c0.get(k, 0) for k, v in c1.items() if f(k[1]))/(t1-t0)
            seen.append((s, at, used(lambda n: n == 'sql'), used(lambda n: n != 'knob')))
        log = [l.split() for l in open(top+'/k.log')]
        rc = p.wait()
        for h in hogs: h.kill(); h.wait()
        line = [t['payments'] for t in json.load(open(top+'/j'))['timeline']]
        R = collections.defaultdict(list)
        for s, at, sql, total in seen:
            secs = line[int(at+settle):math.ceil(at+turn)]
            rate = max(1, st.mean(t['done'] for t in secs))
            R[s].append((rate/1e3, st.median(t['p50_ms'] for t in secs), st.median(t['p99_ms'] for t in secs), sql/rate, total/rate))
        print(load, f'rc{rc}' if rc else '')
        if fine: print(' %.0fk %.1f/%.1f sql%.1f w%.1f' % tuple(st.median(c) for c in zip(*R[order[0]])))
        for s in a[:i]:
            rows = [list(map(int, l[1:])) for l in log if l[0] == s]
            ns, n, spin, waits, width = map(sum, zip(*rows))
            locks = f"sp{spin/n/1e3:.1f} q{100*waits/n:.1f}"
            if fine:
                print(f" {s} {ns/n/1e3:.1f}~{sum((r[0]-r[1]*ns/n)**2 for r in rows)**.5/n/1e3:.1f} {locks}")
                continue
            m = [st.median(c) for c in zip(*R[s])]
            print(f" {s} {m[0]:.0f}k {m[1]:.1f}/{m[2]:.1f} sql{m[3]:.1f}~{st.stdev(r[3] for r in R[s])/rounds**.5:.1f} w{m[4]:.1f} {locks} L{width/len(rows):.0f}", flush=True)
finally:
    sp.run([B, 'down', '--dir', d], capture_output=True); shutil.rmtree(top, ignore_errors=True)
