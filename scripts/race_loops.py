#!/usr/bin/env python3
"""Races settings, a fresh cluster for each: race_loops.py RIDERS 'A=1,B=2' ... -- 'bench arguments' ..."""
import collections, glob, json, os, shlex, shutil, subprocess as sp, sys, tempfile
riders, *a = sys.argv[1:]
i = a.index('--')
B = 'target/release/ledgerline'
def threads(pid):
    r = collections.Counter()
    for t in glob.glob(f'/proc/{pid}/task/*'):
        try:
            n = open(t+'/comm').read().strip(); s = open(t+'/schedstat').read().split()
        except OSError: continue
        if n != 'sql-login': r[n] += int(s[0])/1e3
        if n == 'sql': r['#sw'] += int(s[2])
    return r
def pids(d):
    for p in glob.glob('/proc/[0-9]*'):
        try:
            if d in open(p+'/cmdline').read(): yield int(p[6:])
        except OSError: pass
steal = lambda: int(open('/proc/stat').readline().split()[8])
for s in a[:i]:
    env = dict(os.environ, **dict(x.split('=') for x in s.split(','))); top = tempfile.mkdtemp(dir='.'); d = os.path.abspath(top)+'/c'
    print(s)
    try:
        sp.run(f"{B} up --dir {d} --detach --port 26600 --storage-nodes 6 --replicas 2 --cache-mb 8192 {env.get('UP','')} && {B} bench --dir {d} --riders {riders} -T 0 -q --check payments", shell=True, env=env, capture_output=True, check=True)
        P = list(pids(d))
        for k, load in enumerate(a[i+1:]):
            hogs = [sp.Popen(['sh', '-c', 'while :; do :; done']) for _ in range(8 if load.startswith('busy') else 0)]
            t0 = {p: threads(p) for p in P}; s0 = steal()
            p = sp.Popen([env.get('GEN', B), 'bench', '--dir', d, '-q', '-T', env.get('T', '3'), '--warmup', '1', '--check', 'payments', '--json', top+'/j']+shlex.split(load.removeprefix('busy')), env=env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
            _, rc, ru = os.wait4(p.pid, 0)
            for h in hogs: h.kill(); h.wait()
            j = json.load(open(top+'/j')); pay = j['overall']['payments']; n = sum(t['payments']['done'] for t in j['timeline'])
            dl = {p: threads(p)-t0[p] for p in P}; w = max(dl, key=lambda p: dl[p]['applier']); W = dl[w]
            tot = lambda c: sum(v for x, v in c.items() if x[0] != '#')/n
            look = j['overall']['lookups']
            print(f" {'ABCDEFGH'[k]}{' rc%d' % rc if rc else ''} {pay['per_second']/1e3:.0f}k {pay['p50_ms']:.1f}/{pay['p99_ms']:.1f} w{tot(W):.1f} sql{W['sql']/n:.1f} vol{W['volume']/n:.1f} sw{W['#sw']/n:.2f} o{sum(tot(dl[p]) for p in dl if p != w):.0f} g{(ru.ru_utime+ru.ru_stime)*1e6/n:.1f} st{(steal()-s0)/500:.1f}" + (f" L{look['p99_ms']:.1f}" if look else ''), flush=True)
    finally:
        sp.run([B, 'down', '--dir', d], capture_output=True); shutil.rmtree(top, ignore_errors=True)
