"""Promised: stock drivers work, and "The shipped HAProxy and PgBouncer files lead to the writer" (checks/PROMISES.md 96).

Through PgBouncer with deploy/pgbouncer.ini, the JDBC driver that examples/README.md names cannot log in: it sends
extra_float_digits, which the file does not let pass. The shipped example takes that 08P01 for a failover, and retries for ever.
The control adds ignore_startup_parameters to the file. It needs $PGBOUNCER, $CHECKOUT, Java and Debian's driver, or $PGJDBC.
"""
import os
import shutil
import subprocess
import tempfile
import time

from rig import Cluster, args, verdict

checkout, port = os.environ["CHECKOUT"], args.port + 98
with Cluster() as cluster, tempfile.TemporaryDirectory() as folder:
    session = cluster.session()
    session.must(open(f"{checkout}/examples/schema.sql").read())
    info = session.link.info
    settings = open(f"{checkout}/deploy/pgbouncer.ini").read()
    settings = settings.replace("/etc/pgbouncer", folder).replace("port=5432", f"port={info.port}").replace("= 6432", f"= {port}")
    assert f"port={info.port}" in settings and f"= {port}" in settings, "the file's ports have changed"
    with open(f"{folder}/pgbouncer.ini", "w") as file:
        file.write(settings + "\nignore_startup_parameters = extra_float_digits\n" * args.control)
    with open(f"{folder}/userlist.txt", "w") as file:
        file.write(f'"{info.user}" "{info.password}"\n')
    shutil.copyfile(f"{cluster.dir}/secrets/ca.pem", f"{folder}/ca.pem")
    os.chmod(folder, 0o755)
    pool = subprocess.Popen([shutil.copy(os.environ["PGBOUNCER"], folder), "pgbouncer.ini"], cwd=folder, stderr=subprocess.DEVNULL,
                            user="postgres" if os.geteuid() == 0 else None)
    try:
        time.sleep(1)
        driver = os.environ.get("PGJDBC", "/usr/share/java/postgresql.jar")
        dsn = f"postgresql://{info.user}:{info.password}@127.0.0.1:{port}/{info.dbname}"
        ran = subprocess.run(["timeout", "20", "java", "-cp", driver, f"{checkout}/examples/jdbc/Transfer.java"], input="1\n",
                             env=os.environ | {"LEDGERLINE_DSN": dsn}, capture_output=True, text=True)
    finally:
        pool.terminate()
        pool.wait()
    made = session.must("SELECT count(*) FROM transfers")[0][0]
assert made or "startup parameter" in ran.stderr, ran.stderr[-300:]
verdict(not made, f"{made} of 1 transfer made; the example said {ran.stderr.splitlines()[-1:]}")
