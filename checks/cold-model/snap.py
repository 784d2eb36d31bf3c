import sys,bisect
sys.argv=[0,sys.argv[1],'none']; exec(open('load.py').read().split("if sys.argv[2]=='init'")[0])
while not os.path.exists(D+'.stop'):
    t=random.choice(T); port=random.choice(ports)
    try:
        with psycopg.connect(dsn([port],'any')) as k:
            k.execute('set transaction isolation level repeatable read, read only')
            rows=k.execute(f'select k,g,u::text from {t}').fetchall(); k.execute('set enable_seqscan=off'); time.sleep(random.random())
            if len({r[0] for r in rows})!=len(rows) or len({r[2] for r in rows})!=len(rows): bad('dups',t)
            ks=sorted((r[1],r[0]) if t=='b' else (r[0],) for r in rows); us=sorted(r[2] for r in rows)
            for _ in range(60):
                d=random.choice(['','desc']); lo,hi=random.choice(['>','>=']),random.choice(['<','<='])
                i=random.randrange(len(ks)); j=min(len(ks)-1,i+random.randrange(400))
                if t!='a' and random.random()<.5:
                    L=us; a,b=us[i],us[j]
                    if t=='c': a=a[:random.randrange(len(a)-5,len(a)+1)]
                    got=[r[0] for r in k.execute(f'select u::text from {t} x where x.u {lo} %s and x.u {hi} %s order by x.u {d}',(a,b))]
                else:
                    L=ks; m=random.choice([0,0,8,16,32,40]); a,b=[x[:-1]+(x[-1]>>m<<m,) for x in(ks[i],ks[j])]; c='g,k' if t=='b' else 'k'; ph=','.join(['%s']*len(a))
                    got=k.execute(f"select {c} from {t} where ({c}) {lo} ({ph}) and ({c}) {hi} ({ph}) order by {','.join(x+' '+d for x in c.split(','))}",a+b).fetchall()
                want=L[(bisect.bisect_right if lo=='>' else bisect.bisect_left)(L,a):(bisect.bisect_left if hi=='<' else bisect.bisect_right)(L,b)]
                if got!=(want[::-1] if d else want): bad('range',port,t,a,b,len(got),len(want))
                st['ranges']+=1
            if t!='c':
                if [r[0] for r in k.execute(f'select distinct g from {t} order by g')]!=sorted({r[1] for r in rows}): bad('distinct',t,port)
            if sorted(k.execute(f'select k,g,u::text from {t}').fetchall())!=sorted(rows): bad('snapshot moved',t,port)
            st['snap'+port]+=1
    except psycopg.Error as e: st[re.sub(r'\d+','',str(e))[-70:]]+=1; time.sleep(.2)
print(dict(st))
