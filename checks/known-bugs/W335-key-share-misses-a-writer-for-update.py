"""FOR KEY SHARE gives the snapshot's version of a row that a writer has since locked FOR UPDATE, changed and committed,
if it did not have to wait. PostgreSQL tests the newest version, and leaves the row out."""
from rig import *

with Cluster(replicas=0) as cluster:
    closer, reader = cluster.session(), cluster.session()
    closer.must("create table account (id int primary key, is_open boolean); insert into account values (1, true), (2, true)")
    reader.must("begin; declare c cursor for select id from account where is_open order by id for key share; fetch 1 from c")
    closer.must("begin; select from account where id = 2 for update; update account set is_open = false where id = 2; commit")
    answer = reader.must("fetch all from c")
verdict(answer != [], f"{answer}, where PostgreSQL gives no row")
