"""Promised: stock drivers work, and a statement gives PostgreSQL's answer or 0A000 (README, docs/sql.md).

JDBC's CallableStatement sends each OUT parameter as a null of type void, which PostgreSQL leaves out of a function's
arguments, and takes for a procedure's OUT argument. Ledgerline says that the routine does not exist (42883).
The control calls the same routines with a PreparedStatement. It needs Java and Debian's driver, or $PGJDBC.
"""
import os
import subprocess
import tempfile

from rig import Cluster, Postgres, Server, args, verdict

PROGRAM = """
import java.sql.*;
public class Call {
    public static void main(String[] args) throws Exception {
        var link = DriverManager.getConnection(args[0] + "?escapeSyntaxCallMode=callIfNoReturn", args[1], args[2]);
        boolean control = Boolean.parseBoolean(args[3]);
        for (var sql : control ? new String[] {"SELECT fare(7)", "CALL charge(7, NULL)"} : new String[] {"{? = call fare(7)}", "{call charge(7, ?)}"}) {
            try {
                if (control) {
                    var rows = link.prepareStatement(sql).executeQuery();
                    rows.next();
                    System.out.println(rows.getInt(1));
                } else {
                    var call = link.prepareCall(sql);
                    call.registerOutParameter(1, Types.INTEGER);
                    call.execute();
                    System.out.println(call.getInt(1));
                }
            } catch (SQLException error) {
                System.out.println(error.getSQLState());
            }
        }
    }
}
"""


def play(server: Server) -> object:
    session = server.session()
    session.must("""CREATE FUNCTION fare(km int) RETURNS int LANGUAGE sql AS 'SELECT km * 150';
                    CREATE PROCEDURE charge(km int, OUT cents int) LANGUAGE plpgsql AS 'BEGIN cents := fare(km); END'""")
    info = session.link.info
    with tempfile.TemporaryDirectory() as folder:
        with open(f"{folder}/Call.java", "w") as file:
            file.write(PROGRAM)
        login = [f"jdbc:postgresql://{info.host}:{info.port}/{info.dbname}", info.user, info.password, str(args.control)]
        driver = os.environ.get("PGJDBC", "/usr/share/java/postgresql.jar")
        return subprocess.run(["java", "-cp", driver, file.name, *login], capture_output=True, text=True, check=True, timeout=60).stdout.split()


with Postgres() as postgres, Cluster() as cluster:
    expected, got = play(postgres), play(cluster)
verdict(got != expected, f"a function and a procedure: PostgreSQL {expected}, Ledgerline {got}")
