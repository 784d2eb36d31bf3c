"""load.py DIR init | run SECONDS | check [PORT]. The model is in DIR.model.*"""
import sys,os,re,time,random,pickle,hashlib,struct,socket,asyncio,collections,multiprocessing as mp,zlib
import psycopg
CAP=int(os.environ.get('CAP',200)); D=sys.argv[1]; N=600; P=2; T='abc'
pw=open(D+'/secrets/password').read().strip()
ports=re.findall(r'sql = "127.0.0.1:(\d+)"',open(D+'/cluster.toml').read())
def dsn(p=None,attrs='read-write'):
    p=p or ports
    return f"host={','.join('127.0.0.1' for _ in p)} port={','.join(p)} user=ledgerline password={pw} dbname=ledgerline sslmode=disable connect_timeout=2 target_session_attrs={attrs}"
def newk(t,c):
    if t=='c' and random.random()<.9: return (int(time.time()*1e3)+(random.randrange(8)<<48 if os.environ.get('EIGHT') else 0))*N+c
    return random.randrange(-2**52,2**52)*N+c
def newu(t,c):
    if t=='a': return random.choice(['','','','','','x'*30,'pay_','y'*random.randrange(1200)])+random.randbytes(random.choice([5,5,8,16,60])).hex()+'.%d'%c
    if t=='b': h=random.randbytes(14).hex()+'%04x'%c; return f'{h[:8]}-{h[8:12]}-{h[12:16]}-{h[16:20]}-{h[20:]}'
    return '%d'%(c%7)+''.join(random.choices('ab',k=random.randrange(8,28)))+'%03d'%c+random.choice(['','','\x01','~'])
def newv():
    n=random.choice([0,0,0,0,0,0,0,0,8,8,24,100])
    return random.randbytes(n//2).hex()
def g(k): return k%N*2+(k//N)%2
def H(v): return zlib.crc32(v.encode())
W={'a':'k=$1','c':'k=$1','b':f'g=$2 and k=$1'}
UT={'a':'text','b':'uuid','c':'text'}
S={}
for t in T:
    pk='g,k' if t=='b' else 'k'; w=W[t]; ins=f'insert into {t}(k,g,u,v) values($1,$2,$3,$4)'
    S['ins'+t]=ins+' on conflict do nothing returning 1'; S['raw'+t]=ins+' returning 1'; S['fun'+t]=f'select f{t}($1,$2,$3,$4)'
    S['ups'+t]=ins+f' on conflict({pk}) do update set v=excluded.v returning u'
    S['del'+t]=f'delete from {t} where {w} returning u,v'; S['get'+t]=f'select u,v from {t} where {w}'
    S['upd'+t]=f'update {t} set v=$4 where {w} returning u'; S['upu'+t]=f'update {t} set u=$3 where {w} returning v'
    S['byu'+t]=f'select k from {t} where u=$3'
S['race']='insert into d values($1,$2) on conflict do nothing returning 1'
def msg(c,b): return c+struct.pack('!i',len(b)+4)+b
def parse(n,q):
    o=[20,23] if n=='race' else [20,23,2950 if n[-1]=='b' else 25,25]
    return msg(b'P',n.encode()+b'\0'+q.encode()+b'\0'+struct.pack('!h%di'%len(o),len(o),*o))
TAIL=msg(b'E',b'\0\0\0\0\0')+msg(b'S',b'')
def call(n,*a):
    a=[str(x).encode() for x in a]
    return msg(b'B',b'\0'+n.encode()+b'\0\0\0'+struct.pack('!h',len(a))+b''.join(struct.pack('!i',len(x))+x for x in a)+b'\0\0')+TAIL
def Q(q): return msg(b'Q',q.encode()+b'\0')
class Lost(Exception): pass
class C:
    async def open(s,c):
        while 1:
            try:
                k=await asyncio.to_thread(psycopg.connect,dsn())
                sk=socket.socket(fileno=os.dup(k.pgconn.socket)); nul=os.open('/dev/null',os.O_RDWR); os.dup2(nul,k.pgconn.socket); os.close(nul); k.close()
                s.r,s.w=await asyncio.open_connection(sock=sk); s.b=b''
                s.w.write(Q('set ledgerline.group_calls='+('always' if c%2 else 'under_load'))+b''.join(parse(n,q) for n,q in S.items())+msg(b'S',b''))
                if not (await s.res())[0] and not (e:=(await s.res())[0]): return
                s.w.close()
            except (psycopg.Error,Lost,OSError): pass
            await asyncio.sleep(.3)
    async def res(s):
        rows=[];err=None
        while 1:
            while len(s.b)<5 or len(s.b)<(n:=int.from_bytes(s.b[1:5],'big')+1):
                try: x=await s.r.read(65536)
                except OSError: x=b''
                if not x: raise Lost
                s.b+=x
            m=s.b[:n]; s.b=s.b[n:]; c=m[0]
            if c==90: return err,rows
            if c==69: f={x[:1]:x[1:] for x in m[5:].split(b'\0')}; err=(f[b'C'].decode(),f[b'M'].decode())
            if c==68:
                p=7;r=[]
                for _ in range(m[6]): l=int.from_bytes(m[p:p+4],'big',signed=True); r.append(m[p+4:p+4+max(l,0)].decode()); p+=4+max(l,0)
                rows.append(r)
st=collections.Counter()
def bad(*a):
    st['BAD']+=1
    if st['BAD']<15: print(time.strftime('%T'),'BROKEN',*[str(x)[:150] for x in a],flush=True)
async def client(c,M,wins,end):
    U={t:{r[0]:k for k,r in M[t].items()} for t in T}; K={t:[(k,r[0]) for k,r in M[t].items()] for t in T}
    def put(t,k,r):
        o=M[t].pop(k,None)
        if o: U[t].pop(o[0],None)
        if r:
            M[t][k]=r; U[t][r[0]]=k
            if not o or o[0]!=r[0]: K[t].append((k,r[0]))
    def pick(t):
        l=K[t]; return l[-random.randrange(1,6)] if random.random()<.3 else random.choice(l)
    def gen():
        t=random.choice(T); r=random.random()*(.62 if random.random()<.85 else 1); i=random.choice(['ins','fun','fun','ins','raw'])
        if r<.40 and len(M[t])>CAP:
            for _ in range(30):
                k,u=pick(t)
                if k in M[t]: return 'del',t,k,u,''
        if r<.40: return i,t,newk(t,c),newu(t,c),newv()
        k,u=pick(t)
        if r<.48: return i,t,k,newu(t,c),newv()
        if r<.55: return i,t,newk(t,c),u,newv()
        if r<.62: return i,t,k,u,newv()
        if r<.80: return 'del',t,k,u,''
        if r<.85: return 'upd',t,k,u,newv()
        if r<.88: return 'ups',t,k,newu(t,c),newv()
        if r<.91: return 'upu',t,k,random.choice([newu(t,c),pick(t)[1]]),''
        if r<.95: return random.choice(['get','byu']),t,k,u,''
        return 'race','',zlib.crc32(b'%d'%int(time.time()*30))*1000003,0,''
    s=C(); await s.open(c); doubt={}
    def unsure(op,t,k,u,v):
        if t:
            o=M[t].get(k); d=doubt.setdefault((t,k),[{o and o[0]},{o and o[1]}]); d[0].add(None if op=='del' else u); d[1].add(None if op=='del' else H(v))
    while time.time()<end and not os.path.exists(D+'.stop') or doubt:
        ops=[]
        try:
            for (t,k),d in list(doubt.items()):
                s.w.write(call('get'+t,k,g(k),newu(t,c),'')); e,r=await s.res()
                if e: st['doubt'+str(e)]+=1; raise Lost
                r=(r[0][0],H(r[0][1])) if r else None
                if (r and r[0]) not in d[0] or (r and r[1]) not in d[1]: bad('after doubt',t,k,r,d)
                o=M[t].pop(k,None)
                if o and U[t].get(o[0])==k: del U[t][o[0]]
                put(t,k,r); del doubt[t,k]; st['doubts']+=1
            x=random.random(); await asyncio.sleep(random.random()*float(os.environ.get('NAP',0)))
            if x<.00005:
                G=c*2+random.randrange(2); ops=[('del','b',k,'','') for k in M['b'] if g(k)==G]
                s.w.write(Q(f'delete from b where g={G} returning k')); e,r=await s.res()
                if e: st[str(e)]+=1; raise Lost
                if {int(x[0]) for x in r}!={o[2] for o in ops}: bad('wipe',G,len(r),len(ops))
                for o in ops: put('b',o[2],None)
                st['wipes']+=1; continue
            if x<.0012 and os.environ.get('BULK'):
                t=random.choice(T); G=c*2+random.randrange(2); v=newv()[:random.choice([0,20,200])]; d=random.random()<.4
                ops=[('del' if d else 'upd',t,k,r[0],v) for k,r in M[t].items() if g(k)==G]
                s.w.write(Q((f'delete from {t}' if d else f"update {t} set v='{v}'")+f" where {'g=%d'%G if t!='c' else 'k=any(array[%s]::bigint[])'%','.join(str(o[2]) for o in ops)} returning k")); e,r=await s.res()
                if e: st[str(e)]+=1; raise Lost
                if {int(x[0]) for x in r}!={o[2] for o in ops}: bad('many',t,G,len(r),len(ops))
                for o in ops: put(t,o[2],None if d else (o[3],H(v)))
                st['many']+=1; continue
            if x<.0003:
                t=random.choice(T); rows={}
                for _ in range(random.choice(eval(os.environ.get('BULK','[5,30,150]')))):
                    k,u=pick(t) if random.random()<.5 else (newk(t,c),newu(t,c)); rows[k]=u
                ops=[('ins',t,k,u,newv()) for u,k in {u:k for k,u in rows.items()}.items()]
                s.w.write(Q(f'insert into {t}(k,g,u,v) values '+','.join(f"({k},{g(k)},'{u}','{v}')" for _,_,k,u,v in ops)+' on conflict do nothing returning k')); e,r=await s.res()
                if e: st[str(e)]+=1; raise Lost
                want=[o for o in ops if o[2] not in M[t] and o[3] not in U[t]]
                if {int(x[0]) for x in r}!={o[2] for o in want}: bad('bulk',t,len(r),len(want))
                for _,_,k,u,v in want: put(t,k,(u,H(v)))
                st['bulks']+=1; continue
            ops=[gen() for _ in range(random.choice([1,2,3,4,12]) if c%8==0 else 1)]
            s.w.write(b''.join(call(op+t,k,g(k),u,v) if t else call(op,k,c) for op,t,k,u,v in ops))
            while ops:
                e,r=await s.res(); op,t,k,u,v=ops[0]
                if e and e[0]!='23505': st[re.sub(r'\d+(?!\d*\w*\',)','#',str(e))[:140]]+=1; raise Lost
                ops.pop(0); st['ops']+=1
                if not t:
                    if r:
                        if k in wins: bad('two winners',k)
                        wins[k]=c
                    continue
                o=M[t].get(k); h=U[t].get(u); got='dup' if e else r
                if op in('ins','raw','fun'):
                    ok=not o and h is None; want=[['1']] if ok else {'ins':[],'raw':'dup','fun':[['0']]}[op]; st['inserted' if ok else 'refused']+=1
                    if ok: put(t,k,(u,H(v)))
                elif op in('del','get'):
                    want=[o] if o else []; got=[(x[0],H(x[1])) for x in r]
                    if op=='del': put(t,k,None)
                elif op=='upd' or op=='ups' and o:
                    want=[[o[0]]] if o else []
                    if o: put(t,k,(o[0],H(v)))
                elif op=='ups':
                    want=[[u]] if h is None else 'dup'
                    if h is None: put(t,k,(u,H(v)))
                elif op=='upu':
                    want=[] if not o else [o[1]] if h in(None,k) else 'dup'
                    if not e: got=[H(x[0]) for x in r]
                    if o and want!='dup': put(t,k,(u,o[1]))
                else: want=[] if h is None else [[str(h)]]
                if got!=want: bad(op,t,k,repr(u),'got',got,'want',want,'row',o,'holder',h)
        except Lost:
            for o in ops: unsure(*o)
            try: s.w.write_eof(); await asyncio.wait_for(s.r.read(),20)
            except Exception: pass
            s.w.close(); st['reconnects']+=1; await s.open(c)
    s.w.close()
def proc(p,secs):
    random.seed(); Ms,wins=pickle.load(open(f'{D}.model.{p}','rb'))
    async def tick():
        l=0
        while 1:
            await asyncio.sleep(10)
            if p==0: print(time.strftime('%T'),'ops/s',(st['ops']-l)*P//10,flush=True); l=st['ops']
    async def main():
        k=asyncio.create_task(tick()); await asyncio.gather(*[client(c,M,wins,time.time()+secs) for c,M in Ms.items()])
    asyncio.run(main()); pickle.dump((Ms,wins),open(f'{D}.model.{p}','wb')); print(dict(st),flush=True)
if sys.argv[2]=='init':
    k=psycopg.connect(dsn(),autocommit=True); Ms={c:{t:{} for t in T} for c in range(N)}
    k.execute('create table a(k bigint primary key,g int,u text unique,v text);create index on a(g,u desc);create table b(g int,k bigint,u uuid unique,v text,primary key(g,k));create table c(k bigint primary key,g int,u text collate "C" unique,v text);create table d(k bigint primary key,c int)')
    for t in T:
        k.execute(f'create function f{t}(a1 bigint,a2 int,a3 {UT[t]},a4 text) returns int language plpgsql as $$begin insert into {t}(k,g,u,v) values(a1,a2,a3,a4) on conflict do nothing; if not found then return 0; end if; return 1; end$$')
        seen=set()
        with k.cursor().copy(f'copy {t}(k,g,u,v) from stdin') as cp:
            for i in range(int(sys.argv[3])):
                c=i%N; kk,u,v=newk(t,c),newu(t,c),newv()
                if u in seen or kk in Ms[c][t]: continue
                seen.add(u); Ms[c][t][kk]=(u,H(v)); cp.write_row((kk,g(kk),u,v))
    for p in range(P): pickle.dump(({c:m for c,m in Ms.items() if c%P==p},{}),open(f'{D}.model.{p}','wb'))
elif sys.argv[2]=='run':
    ps=[mp.get_context('fork').Process(target=proc,args=(p,float(sys.argv[3]))) for p in range(P)]
    [p.start() for p in ps]; [p.join() for p in ps]
else:
    L=[pickle.load(open(f'{D}.model.{p}','rb')) for p in range(P)]
    if set(L[0][1])&set(L[1][1]): bad('two winners')
    for port in sys.argv[3:] or ports:
        k=psycopg.connect(dsn([port],'any'),autocommit=True); n=0
        for t in T:
            want={kk:r for Ms,_ in L for M in Ms.values() for kk,r in M[t].items()}
            rows=k.execute(f'select k,u::text,v from {t}').fetchall(); got={a:(u,H(v)) for a,u,v in rows}; n+=len(rows)
            if got!=want or len(rows)!=len(got): bad('scan',port,t,len(rows),len(want),list(set(got.items())^set(want.items()))[:3])
        d=dict(k.execute('select k,c from d').fetchall())
        if any(d.get(a)!=c for _,w in L for a,c in w.items()): bad('race lost')
        print(port,n,'rows',dict(st) or 'equal',k.execute('select sum(calls),sum(grouped_calls),pg_database_size(current_database())>>20 from ledgerline_grouped_statements').fetchall(),flush=True)
