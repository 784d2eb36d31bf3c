#!/usr/bin/env python3
"""An update that waits for FOR KEY SHARE to change a key, by a volatile function, deadlocks with the holder if that
updates the row. PostgreSQL lets both finish."""
import threading
import time

from rig import *

with Cluster(replicas=0) as cluster:
    holder, changer, answers = cluster.session(), cluster.session(), []
    holder.must("create table t (id int primary key, u int unique, n int); insert into t values (1, 1, 0); create sequence s start 10")
    holder.must("begin; select from t for key share")
    thread = threading.Thread(target=lambda: answers.append(changer("update t set u = nextval('s')")))
    thread.start()
    while thread.is_alive() and not holder.must("select 1 from pg_locks where not granted"):
        time.sleep(0.05)
    answers.append(holder("update t set n = 7"))
    holder("commit")
    thread.join()
verdict(answers != ["ok", "ok"], f"{answers}, where PostgreSQL lets both finish")
