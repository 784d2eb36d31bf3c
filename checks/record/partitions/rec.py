import sys, os, time, random, json, hashlib, multiprocessing as mp
sys.path[:0]=['checks/record']
import record, psycopg, audits
from record import *
now=time.monotonic
COLS="id,bucket,owner,amount,tags,meta"
def dig(rows): return hashlib.md5(json.dumps(sorted(map(list,rows),key=lambda x:x[:2]),sort_keys=True).encode()).hexdigest()[:12]
SCHEMA="""create table heads(owner int primary key, ver int, tok bigint);
create table pay(id bigint, bucket int, owner int, amount bigint, tags int[], meta jsonb, pad text default repeat('x',150), spare int default 0, primary key(id,bucket)) partition by range(bucket);
create table p0 partition of pay for values from (0) to (10);
create table p1(spare int default 0,junk int, pad text, meta jsonb,tags int[],amount bigint,owner int,bucket int not null,id bigint not null); alter table p1 drop junk; alter table pay attach partition p1 for values from (10) to (20);
create table p2 partition of pay for values from (20) to (30);
create table p3 partition of pay for values from (30) to (40) partition by hash(id);
create table p3a partition of p3 for values with (modulus 2, remainder 0);create table p3b partition of p3 for values with (modulus 2, remainder 1);
create table pd partition of pay default; create table cold partition of pay for values from (100) to (110);
create index g_tags on pay using gin(tags); create index g_meta on pay using gin(meta); create index b_own on pay(owner,amount);
create table refs(id bigint primary key, bucket int, foreign key(id,bucket) references pay on update cascade on delete cascade);
drop table refs;
create table moves(tok bigint primary key,a int,b int,n int) partition by hash(tok);
create table m0 partition of moves for values with (modulus 2, remainder 0);create table m1 partition of moves for values with (modulus 2, remainder 1);
insert into heads select g,0,0 from generate_series(0,2) g;
insert into pay(id,bucket,owner,amount,tags,meta) select -g,g,-1,0,'{0}','{"k":0}' from generate_series(1,30) g;
insert into pay(id,bucket,owner,amount,tags,meta) select -100-g,100,-2,1,'{1}','{"k":1}' from generate_series(1,20) g;
insert into pay(id,bucket,owner,amount,tags,meta) select g*10+5,g%%30,-3,1,array[1000+g%%50],'{"z":1}' from generate_series(1,%d) g;"""%int(os.environ.get('BALLAST',0))
def loop(name,dsn,out,stop,f):
    log,r,st,c=Log(out,name),random.Random(),{},None
    while not stop.value:
        try:
            if c is None or c.closed:
                c=psycopg.connect(dsn+" tcp_user_timeout=8000 keepalives_idle=3 keepalives_interval=1",autocommit=True,prepare_threshold=r.choice([0,2,None]),options="-c statement_timeout=20s")
            st['ev']=None; st['q']=None
            def q(s,p=None):
                st['q']=s; k=c.execute(s,p,prepare=False if ';' in s else None); return k.fetchall() if k.description else k.rowcount
            f(q,r,st,log,c)
        except psycopg.Error as e:
            log.put('err',code=e.sqlstate,msg=str(e)[:200],q=st.get('q'))
            if st.get('ev'): log.put(**st['ev'],out='unknown' if e.sqlstate in(None,'08007') and st['q']=='commit' else 'no')
            try:
                if e.sqlstate in('25006','57P03','58030'): c.close()
                else: c.execute('rollback')
            except Exception: c=None
            time.sleep(.05)
ISO=['read committed','read committed','repeatable read','serializable']
def own(o):
  def f(q,r,st,log,c):
    if not st.get('ok'):
        q('begin'); (v,t),=q('select ver,tok from heads where owner=%s for update',[o]); q('rollback')
        if t==st.get('ptok'): st['m']=st['pm']
        st['v'],st['t']=v,t
    st['ok']=False; m=dict(st.setdefault('m',{})); tok=r.getrandbits(60); start=now(); hist=[]
    iso=r.choice(ISO);q('begin isolation level '+iso)
    if q('update heads set ver=ver+1,tok=%s where owner=%s and tok=%s',[tok,o,st['t']])!=1: q('rollback'); return
    def ex(n,s,p):
        g=q(s,p); hist.append([s,str(p)[:80],n,g])
    for _ in range(r.randint(1,4)):
        sp=r.random()<.15
        if sp: q('savepoint s'); old=dict(m)
        k=r.randrange(7); t=r.randrange(20); d=r.randrange(1,60)
        if k<2:
            rows=[(i,r.randrange(60),o,r.randrange(100),r.sample(range(20),r.randrange(4)),{'k':r.randrange(20)}) for i in {r.randrange(600)*500+o for _ in range(r.choice([2,10,200]))} if i not in m]
            st['q']='copy'
            with c.cursor().copy(f'copy pay({COLS}) from stdin') as cp:
                for x in rows: cp.write_row(x[:5]+(json.dumps(x[5]),)); m[x[0]]=x
        elif k==2:
            h=[x for x in m.values() if t in x[4]]; ex(len(h),'update pay set bucket=(bucket+%s)%%60, meta=%s::jsonb where tags @> array[%s::int] and owner+0=%s',[d,json.dumps({'k':d%20}),t,o])
            for x in h: m[x[0]]=(x[0],(x[1]+d)%60,o,x[3],x[4],{'k':d%20})
        elif k==3:
            tg=r.sample(range(20),2);h=[x for x in m.values() if x[5]['k']==t]; ex(len(h),'update pay set tags=%s::int[], amount=amount+1 where meta @> %s::jsonb and owner+0=%s',[tg,json.dumps({'k':t}),o])
            for x in h: m[x[0]]=(x[0],x[1],o,x[3]+1,tg,x[5])
        elif k==4:
            h=[x for x in m.values() if d<=x[1]<d+4]; ex(len(h),'delete from pay where bucket>=%s and bucket<%s and owner=%s',[d,d+4,o])
            for x in h: del m[x[0]]
        elif m:
            x=r.choice(list(m.values()))
            if k==5: ex(1,f"insert into pay({COLS}) values(%s,%s,%s,0,array[%s::int],'{{}}') on conflict(id,bucket) do update set tags=excluded.tags",[x[0],x[1],o,t]); m[x[0]]=x[:4]+([t],x[5])
            else: ex(1,"merge into pay using (select %s::bigint i) s on id=i when matched then update set bucket=%s",[x[0],d]); m[x[0]]=(x[0],d)+x[2:]
        if sp and r.random()<.6: q('rollback to s'); m=old
    st['ptok'],st['pm']=tok,m
    st['ev']=ev=dict(kind='own',o=o,ver=st['v']+1,tok=tok,prev=st['t'],dig=dig(m.values()),start=start,iso=iso,wrong=[h for h in hist if h[2]!=h[3]])
    q('commit'); log.put(**ev,out='yes'); st.update(m=m,v=st['v']+1,t=tok,ok=True); time.sleep(.02)
  return f
def transfer(q,r,st,log,c):
    a,b=sorted(r.sample(range(-30,0),2)); n=r.randint(1,9); tok=r.getrandbits(60); iso=r.choice(ISO)
    st['ev']=ev=dict(kind='tr',tok=tok,start=now(),iso=iso,n=[])
    q('begin isolation level '+iso)
    for i,d in((a,-n),(b,n)):
        ev['n'].append(q('update pay set amount=amount+%s,bucket=(bucket+%s)%%60,tags=array[%s::int] where id=%s',[d,r.choice([0,1,17]),r.randrange(20),i]))
    q('insert into moves values(%s,%s,%s,%s)',[tok,a,b,n]); q('commit'); log.put(**ev,out='yes'); time.sleep(.01)
def read(q,r,st,log,c):
    start=now(); t=r.randrange(20)
    conds=[(f"tags @> array[{t}]",lambda x:t in x[4]),(f"tags && array[{t},3]",lambda x:t in x[4] or 3 in x[4]),(f"""meta @> '{{"k":{t}}}'""",lambda x:x[5].get('k')==t),(f"owner={t%3} and amount>{t}",lambda x:x[2]==t%3 and x[3]>t),(f"amount={t+2}",lambda x:x[3]==t+2),(f"bucket={t+35}",lambda x:x[1]==t+35),(f"(tags||owner) @> array[{t+3}]",lambda x:t+3 in x[4])]
    mode=r.choice(['one','one','repeatable read','repeatable read','cursor'])
    agg=lambda w:f"(select coalesce(json_agg(json_build_array({COLS})),'[]') from pay where {w})"
    if mode!='repeatable read':
        parts=["(select json_agg(json_build_array(owner,ver,tok)) from heads)",agg('owner+0>-3')]+[agg(w) for w,_ in conds]
        if mode=='one': (heads,rows,*got),=q("select "+",".join(parts))
        else:
            q('begin'); q('declare k cursor for '+' union all '.join('select '+p for p in parts)+';'); z=[]
            for p in parts: z.append(q('fetch 1 from k;')[0][0]); time.sleep(r.choice([0,0,.1]))
            q('commit'); heads,rows,*got=z
    else:
        q('begin isolation level repeatable read read only'); heads=q('select owner,ver,tok from heads'); time.sleep(r.choice([0,0,0,.2,1.5]))
        rows=q(f'select {COLS} from pay where owner+0>-3'); got=[q(f'select {COLS} from pay where {w}') for w,_ in conds]; q('commit')
    sh=[x for x in rows if x[2]==-1]
    log.put('read',start=start,mode=mode,heads=[[o,v,k,dig(x for x in rows if x[2]==o)] for o,v,k in heads],shared=[len(sh),len({x[0] for x in sh}),sum(x[3] for x in sh)],cold=sum(x[2]==-2 for x in rows),idx=[[w,len(g),sum(map(p,rows))] for (w,p),g in zip(conds,got) if dig(g)!=dig(filter(p,rows))])
    time.sleep(.08)
def ddl(q,r,st,log,c):
    time.sleep(r.uniform(.1,.7)); leaf=r.choice('p0 p1 p2 p3a p3b pd'.split()); n=r.randrange(4); e=r.choice([4,5]); k=r.randrange(14)
    ix=[x for x, in q("select indexname::text from pg_indexes where tablename=%s and indexname not like '%%pkey%%'",[leaf])]
    if k==0: s=f"alter table pay detach partition p{n}; alter table pay attach partition p{n} for values from ({n*10}) to ({n*10+10})"
    elif k in(1,2):
        if q(f"select to_regclass('p{e}')::text")[0][0]: s=f"alter table pay detach partition p{e}; insert into pay({COLS}) select {COLS} from p{e}; drop table p{e}"
        else: s=f"lock table pay in exclusive mode; create table p{e}(like pay including defaults); with d as (delete from pd where bucket/10={e} returning {COLS}) insert into p{e}({COLS}) select * from d; alter table pay attach partition p{e} for values from ({e*10}) to ({e*10+10})"
    elif k==3: s="alter table pay detach partition cold" if q("select relispartition from pg_class where relname='cold'")[0][0] else "alter table pay attach partition cold for values from (100) to (110)"
    elif k in(4,5,6):
        j=r.randrange(3); nm=f'x_{leaf}_{j}'; s=f"drop index concurrently {nm}" if nm in ix else f"create {'unique'*(j==2)} index concurrently {nm} on {leaf} "+["(amount)","using gin((tags||owner))","(id)"][j]
    elif k in(7,8):
        i=r.choice(ix); s=f"drop index {i}" if 'ccnew' in i else f"reindex index concurrently {i}"
    elif k==9: s=r.choice([f"vacuum full {leaf}","vacuum full moves",f"alter table pay alter amount type {r.choice(['int','bigint'])}"])
    elif k==10: s=r.choice(["alter table pay add if not exists extra float default random()","alter table pay add if not exists extra float default 3","alter table pay drop if exists extra"])
    elif k==11: n%=3; s=f"alter table pay detach partition p{n}; alter table p{n} rename to old; create table p{n}(like pay including defaults); insert into p{n}({COLS}) select {COLS} from old; drop table old; alter table pay attach partition p{n} for values from ({n*10}) to ({n*10+10})"
    elif k==12: s=f"lock table pay in exclusive mode; create table keep as select {COLS} from {leaf}; truncate {leaf}; insert into pay({COLS}) select * from keep; drop table keep"
    else:
        log.put('verify',rows=q(f"select * from ledgerline_verify('{leaf}') limit 5")); return
    start=now()
    if ';' in s: s='begin;'+s+r.choice([';commit']*4+[';rollback'])
    st['q']=s; c.execute(s,prepare=False); log.put('ddl',s=s,start=start)
args=options(); enter_own_namespaces(); args.out.mkdir(parents=True)
r,log=random.Random(args.seed),Log(args.out,'run')
f=Fleet(args.binary,args.out,cluster_settings(args)|dict(replicas=2,storage_nodes=6,disk_mb=0,last_resort=0),False,log); ws=[]
try:
    f.prepare(); f.start(*f.all); assert until(lambda:f.status()['writable'],60)
    W=f.dsns['writer']; psycopg.connect(W,autocommit=True).execute(SCHEMA); stop=mp.RawValue('b',0)
    for n,d,g in [*((f'own{o}',W,own(o)) for o in range(3)),*((f'tr{o}',W,transfer) for o in range(3)),*((f'read-{n}-{i}',f.dsns[n],read) for n in f.dbs for i in (0,1)),('ddl0',W,ddl),('ddl1',W,ddl)]:
        p=mp.get_context('fork').Process(target=loop,args=(n,d,args.out,stop,g),daemon=True,name=n); p.start(); ws.append(p)
    strike_and_heal(args,f,r); stop.value=1; until(lambda:not any(w.is_alive() for w in ws),30)
    print('exits',[(w.name,w.exitcode) for w in ws if w.exitcode!=0])
    for n in f.dbs:
        c=psycopg.connect(f.dsns[n],autocommit=True)
        def q(s): k=c.execute(s); return k.fetchall() if k.description else 0
        read(q,r,{},log,c); log.put('final',heads=q('select * from heads'),moves=q('select * from moves'),bal=q('select id,amount from pay where owner=-1'))
    f.record_tool(f.tool('verify')); f.start(*f.all)
finally:
    for w in ws: w.kill()
    f.down(); audits.logs(f); f.delete_disks()
