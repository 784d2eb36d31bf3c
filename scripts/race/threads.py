import sys,glob,time,collections,urllib.request,re
pid,url,t=sys.argv[1],sys.argv[2],float(sys.argv[3])
if not url.startswith('http'): url='http://'+url
def snap():
    c=collections.Counter()
    for d in glob.glob(f'/proc/{pid}/task/*'):
        n=open(d+'/comm').read().strip(); a=open(d+'/schedstat').read().split()
        for i in range(3): c[n,i]+=int(a[i])
    m={}
    for l in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url.rstrip('/')+'/metrics').read().decode().splitlines():
        if l[0]!='#': k,v=l.rsplit(' ',1); m[k.replace('ledgerline_','')]=float(v)
    return c,m,time.time()
a,m,t0=snap(); time.sleep(t); b,n,t1=snap(); t=t1-t0
d=lambda k:n.get(k,0)-m.get(k,0)
c=d('engine_commits_total') or 1
stage=lambda s:1e3*d('commit_stage_seconds_sum{stage="%s"}'%s)/(d('commit_stage_seconds_count{stage="%s"}'%s) or 1)
print(f"b{d('engine_batches_total')/t:.0f} us", *(f"{(b[k,0]-a[k,0])/1e3/c:.1f}" for k in ['applier','apply-worker','volume','net','sql']), 'ms', *(f"{stage(s):.1f}" for s in ['batching','planning','shipping','quorum','counting','waking']), end=' | ')
