"""Promised (docs/sql.md): PostgreSQL's answers, or 0A000. There, renaming a table's column changes no view.
Here the rename succeeds, and then a security_invoker view demands columns that it does not show (42501), and a view that
shows to_jsonb(t) takes no writes (55000). The control renames nothing."""
from features_rig import compare
from rig import Answer, Server, Session, args


def rename(s: Session, table: str) -> Answer:
    return "ok" if args.control else s(f"alter table {table} rename a to b")


def invoker(server: Server) -> Answer:
    s = server.session()
    s.must("""create role clerk; create table t(id int primary key, a int, secret text); insert into t values (1, 1, 'x');
        create view v with (security_invoker) as select id, a from t; grant select on v to clerk; grant select(id, a) on t to clerk""")
    done = rename(s, "t")
    return s("set role clerk; select * from v") if done == "ok" else done


def whole_row(server: Server) -> Answer:
    s = server.session()
    s.must("create table u(id int primary key, a int); insert into u values (1, 1); create view w as select id, a, to_jsonb(u) from u")
    done = rename(s, "u")
    return s("update w set a = 5 returning a") if done == "ok" else done


compare(invoker, whole_row)
