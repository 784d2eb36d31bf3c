"""Once FOR KEY SHARE has waited for one row it gives the newest version of all later ones, and so shows half of a
transfer that it did not wait for. PostgreSQL gives the snapshot's."""
import threading

from rig import *

with Cluster(replicas=0) as cluster:
    holder, reader, payer, answers = cluster.session(), cluster.session(), cluster.session(), []
    holder.must("create table t (id int primary key, n int); insert into t values (1, 50), (2, 0), (3, 50)")
    holder.must("begin; select from t where id = 2 for update")
    thread = threading.Thread(target=lambda: answers.append(reader("select n from t order by id for key share")))
    thread.start()
    while thread.is_alive() and not payer.must("select 1 from pg_locks where not granted"):
        time.sleep(0.05)
    payer.must("update t set n = n + 10 * (id - 2) where id in (1, 3)")
    holder.must("commit")
    thread.join()
verdict(answers != [[(50,), (0,), (50,)]], f"{answers[0]}, where PostgreSQL gives 50, 0 and 50")
