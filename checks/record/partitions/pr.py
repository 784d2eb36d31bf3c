import sys,threading,time,itertools
sys.path[:0]=['checks/known-bugs']
from rig import *
from concurrent.futures import ThreadPoolExecutor as X
S="""create table p(id int,b int,n int default 0,t int[],primary key(id,b)) partition by range(b);create table p0 partition of p for values from(0) to (10);
create table d partition of p default partition by hash(id);create table d0 partition of d for values with(modulus 1,remainder 0);
create table x(like p) partition by hash(id);create table x0 partition of x for values with(modulus 1,remainder 0);
create table c(k int primary key,id int,b int,foreign key(id,b) references p on delete cascade on update cascade) partition by range(k);create table c0 partition of c for values from(0) to (10);create table c1 partition of c for values from(10) to (20);create table c2(like c);
create index on p using gin(t);alter table p alter n set(commutative=true);
insert into p values(1,1,0,'{1}'),(2,50,0,'{2}'),(3,50,0,'{3}');insert into x values(4,11,0,'{4}');insert into c values(11,2,50);insert into c2 values(21,3,50)"""
AT="alter table p attach partition x for values from(10) to (20)"; AC="alter table c attach partition c2 for values from(20) to (30)"
pairs=[(AT,w) for w in["insert into d values(9,15)","insert into d0 values(9,15)","insert into x0 values(9,25)","update x0 set b=25","update d0 set b=15","update p set b=15","update x set t='{7}'"]]+[(AC,w) for w in["delete from p where id=3","delete from d0 where id=3","update p set b=2 where id=3","update d0 set b=51","alter table d detach partition d0"]]+[("alter table c detach partition c1",w) for w in["delete from d0","update p set b=2"]]+[("insert into c values(1,1,1)",w) for w in["alter table p detach partition p0","update p set b=60 where id=1","truncate p0 cascade"]]+[("update c set k=1",w) for w in["delete from p","update p set b=2"]]+[("update p set n=n+5 where id=1 and b=1",w) for w in["update p set b=60 where id=1","vacuum full p0","create index on p0(n)","alter table p detach partition p0;alter table p attach partition p0 for values from(0) to (10)"]]+[("create table c3 partition of c default;insert into c values(40,3,50)",w) for w in["delete from d0","delete from p","update p set b=2"]]
cases=[(i,a,b,m) for pr in pairs for a,b in(pr,pr[::-1]) for i,m in[('read committed','wait'),('repeatable read','wait'),('repeatable read','old')]]
with Cluster() as cl:
    def go(n):
        i,a,b,m=cases[n]; cl.session().must(f"create database s{n}"); A,B=cl.session(dbname=f"s{n}"),cl.session(dbname=f"s{n}"); A.must(S)
        B(f"set statement_timeout='5s';");B(f"begin isolation level {i};select 1"); ra=A("begin;"+a)
        if m=='old': A("commit")
        f=X().submit(B,b+";commit"); time.sleep(.2); A("commit"); rb=f.result(); B("rollback")
        v=[z for t in"p0 d0 x0 c0 c1 c2".split() if (z:=A(f"select * from ledgerline_verify('{t}')"))]; o=A("select * from c where (id+0,b+0) not in(select id,b from p)")
        lost='n+5' in a and A("select sum(n) from p")!=[(5,)]
        if v or o or lost or rb not in('ok','40001','23514','23503'): print(cases[n],ra,rb,v,o,lost,flush=True)
        return ra,rb
    import collections; print(collections.Counter(X(8).map(go,range(len(cases)))))
