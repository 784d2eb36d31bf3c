"""What PostgreSQL and 0.2.0 accept must work. A table's owner gets 42501 for an index on its own function, once a superuser has
made a partition. Control: the owner makes the partition."""
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    sql.must("""CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE TABLE events (id int, k int) PARTITION BY LIST (k);
        CREATE FUNCTION twice(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 * 2; END'""")
    if not args.control:
        sql.must("RESET ROLE")
    sql.must("CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1); SET ROLE app")
    answer = sql("CREATE INDEX ON events (twice(id))")
    verdict(answer != "ok", answer)
