import sys,time,random,os,collections
sys.argv=[0,sys.argv[1],'none']; exec(open('load.py').read().split("if sys.argv[2]=='init'")[0])
while not os.path.exists(D+'.stop'):
    t=random.choice(T); q=random.choice([f'reindex index concurrently {t}_u_key',f'reindex table {t}',f'update {t} set v=v where k%5=1',f'vacuum full {t}',f'analyze {t}',f'create index concurrently if not exists {t}x on {t}(u,k)',f'drop index if exists {t}x',f'with x as (delete from {t} returning *) select count(*) from x; rollback'.replace('with','begin; with')])
    try:
        with psycopg.connect(dsn(),autocommit=True) as k: k.execute(q); st[q[:12]]+=1
    except psycopg.Error as e: st[str(e)[:50]]+=1
    time.sleep(2)
print(dict(st))
