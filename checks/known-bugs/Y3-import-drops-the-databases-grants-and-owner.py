"""docs/security.md: "No role can act with rights that it was not given". docs/replication.md: import copies "all or nothing".

The source's database is closed by REVOKE CONNECT, TEMP FROM PUBLIC, and is owned by `app`. After the import, which says
nothing of it, a role that was shut out logs in and reads what is granted to PUBLIC, and `app` can no longer create a table
in `public`. Control: the database has the default grants and owner.
"""
from rig import Cluster, Postgres, Server, args, verdict
from rights_rig import can_log_in, login, make_roles, run_import


def rights(server: Server) -> tuple[object, ...]:
    read = login(server, "outsider")("SELECT * FROM cards") if can_log_in(server, "outsider") else "shut out"
    return read, login(server, "app")("BEGIN; CREATE TABLE public.next (id int); ROLLBACK")


with Cluster() as cluster, Postgres(wal_level="logical") as source:
    admin = source.session()
    make_roles(admin, "app", "outsider")
    admin.must("CREATE TABLE cards (id int PRIMARY KEY); INSERT INTO cards VALUES (4111); GRANT SELECT ON cards TO PUBLIC")
    if not args.control:
        admin.must("ALTER DATABASE postgres OWNER TO app; REVOKE ALL ON DATABASE postgres FROM PUBLIC")
    theirs = rights(source)
    for flags in [], ["--finish"]:
        status, said = run_import(cluster, source, *flags)
        assert status == 0, said
    ours = rights(cluster)
    verdict(ours != theirs, f"(outsider's read, app's CREATE TABLE): source {theirs}, Ledgerline {ours}")
