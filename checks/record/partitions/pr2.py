import sys,time
sys.path[:0]=['checks/known-bugs']
from rig import *
from concurrent.futures import ThreadPoolExecutor as X
S="""create table p(id int,b int,n int,t int[],primary key(id,b)) partition by range(b);create table p0 partition of p for values from(0) to (10);insert into p select g,1,g,array[g] from generate_series(1,300) g"""
cases=[(a,b) for a in["create unique index concurrently i on p0(n,b)","create index concurrently i on p0 using gin(t)"] for b in[["create unique index on p(n,b)","create index on p using gin(t)"],["alter table p add unique(n,b)"],["alter table p detach partition p0","create unique index on p(n,b)","create index on p using gin(t)","alter table p attach partition p0 default"],["reindex index concurrently i"],["reindex table p0"],["vacuum full p"],["alter table p alter n type bigint"],["alter table p alter t type bigint[]"],["alter table p add z float default random()"],["truncate p","insert into p values(1,1,1,'{1}')"],["alter table p drop constraint p_pkey"],["alter table p rename n to m","alter table p rename t to u"],["create table p1(like p0 including all)","alter table p attach partition p1 default","update p set b=20 where id<9"]]]
with Cluster() as cl:
    def go(z):
        n,m=z; a,b=cases[n]; db=f"s{n}{m}"; cl.session().must(f"create database {db}"); A,B,C=[cl.session(dbname=db,options="-c statement_timeout=6s") for _ in"abc"]; A.must(S)
        A("begin;update p set n=-n,t='{0}' where id=5")
        if m=='x': B("set statement_timeout=300")
        f=X().submit(B,a); time.sleep(.6); g=X().submit(lambda:[C(s) for s in b]); time.sleep(.1); A("commit"); r=f.result(),g.result()
        A("insert into p values(900,1,900,'{900}');delete from p where id=7")
        v=A("select kind,count(*) from ledgerline_verify('p0') group by 1")
        if v or r[0] not in('ok','57014') or set(r[1])!={'ok'}: print(m,a,b,r,v,flush=True)
    print(len(list(X(8).map(go,[(n,m) for n in range(len(cases)) for m in'xw']))))
