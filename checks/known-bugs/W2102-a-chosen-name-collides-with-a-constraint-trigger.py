"""What PostgreSQL and 0.2.0 accept must work. An unnamed check gets 42710, if a constraint trigger has the name that is chosen
for it. Control: the trigger has another name."""
from rig import Cluster, args, verdict

with Cluster(replicas=0) as cluster:
    sql = cluster.session()
    name = "balanced" if args.control else "entries_amount_check"
    sql.must(f"""CREATE TABLE entries (amount int);
        CREATE FUNCTION nothing_() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER {name} AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION nothing_()""")
    answer = sql("ALTER TABLE entries ADD CHECK (amount > 0)")
    verdict(answer != "ok", answer)
