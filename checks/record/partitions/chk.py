import sys,bisect,re
sys.path[:0]=['checks/record']
from events import *; from collections import *
E=sorted(load(Path(sys.argv[1])),key=lambda e:e['end']); T=defaultdict(list); B=defaultdict(list)
for e in E: T[e['type']].append(e)
print({k:len(v) for k,v in T.items()},Counter(e['out'] for e in T['own']+T['tr']))
tx={e['tok']:e for e in T['own']}; ack={o:[e for e in T['own'] if e['o']==o and e['out']=='yes'] for o in range(3)}; last={}; chain=None
for F in T['final']:
    chain={0}
    for o,v,t in F['heads']:
        while t: chain.add(t); t=tx[t]['prev']
    have=chain|{m[0] for m in F['moves']}; bal=Counter()
    for _,a,b,n in F['moves']: bal[a]-=n; bal[b]+=n
    if any(bal[i]!=n for i,n in F['bal']): B['balance'].append(F['bal'])
    for e in T['own']+T['tr']:
        if e['out']!='unknown' and (e['tok'] in have)!=(e['out']=='yes'): B['outcome'].append(e)
for e in T['own']:
    if e['wrong']: B['count '+e['out']+e['iso']].append(e)
for e in T['tr']:
    if set(e['n'])-{1}: B['trcount '+e['out']+e['iso']].append(e)
for e in T['read']:
    m=e['mode']
    if e['shared']!=[30,30,0] or e['cold'] not in(0,20): B['shared '+m].append(e)
    if e['idx']: B['idx '+m].append(e)
    for o,v,t,d in e['heads']:
        if t in tx and tx[t]['dig']!=d: B['model '+m].append(e)
        if chain and t not in chain: B['undurable'].append(e)
        i=bisect.bisect(ack[o],e['start'],key=lambda x:x['end'])
        if i and ack[o][i-1]['ver']>v: B['stale'].append(e)
        if last.get((e['conn'],o),0)>v: B['back'].append(e)
        last[e['conn'],o]=v
B['verify']=[e for e in T['verify'] if e['rows']]
for k,v in B.items():
    if v: print('BAD',k,len(v),*[str(x)[:600] for x in v[:3]],sep='\n  ')
X=defaultdict(list)
for e in T['err']: X[e['code'],re.sub(r'\d+','N',e['msg'])[:70 if e['code'] else 15],e['conn'][:2]].append(e)
for k,v in sorted(X.items(),key=str): print(len(v),k,(v[0]['q'] or '')[:90])
for k in T:
    if k in('tool','stuck','unhealthy','log','logs','panic'): print(str(T[k])[:900])
print([e for e in T['fault'] if e['what']=='exited'],[e['name'] for e in T['begin']])
