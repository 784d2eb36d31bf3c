"""Promised (docs/sql.md): PostgreSQL's answers. Its manual makes a view read-only unless its FROM is one table or view.
A DELETE on a view over a subquery with its table's name empties the table, where PostgreSQL gives 55000.
The control's subquery has OFFSET 0."""
from features_rig import compare
from rig import Server, args


def delete(server: Server) -> object:
    s = server.session()
    s.must(f"""create table t(id int primary key); insert into t values (1), (2);
        create view v as select * from (select id from t {'offset 0' if args.control else ''}) t""")
    done = s("delete from v")
    return done if done == "0A000" else (done, s("select count(*) from t"))


compare(delete)
