import com.zaxxer.hikari.HikariDataSource;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

/** Changes a table's columns while HikariCP's connections use it through cached statements. Takes a connection URL. */
class Migration {
    static final String[] STEPS = {
        "SELECT 1",
        "ALTER TABLE wallets ADD currency varchar(3) NOT NULL DEFAULT 'EUR'",
        "ALTER TABLE wallets ALTER currency TYPE varchar(8)",
        "CREATE INDEX CONCURRENTLY ON wallets (currency)",
        "ALTER TABLE wallets ALTER cents TYPE bigint",
        "SELECT 1",
    };
    static final int CLIENTS = 4, CALLS = 25;
    static final HikariDataSource pool = new HikariDataSource();

    static String run(String sql) throws SQLException {
        try (var connection = pool.getConnection(); var statement = connection.prepareStatement(sql)) {
            return statement.execute() && statement.getResultSet().next() ? statement.getResultSet().getString(1) : null;
        }
    }

    public static void main(String[] args) throws Exception {
        var url = URI.create(args[0]);
        pool.setJdbcUrl("jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath());
        pool.setUsername(url.getUserInfo().split(":")[0]);
        pool.setPassword(url.getUserInfo().split(":")[1]);
        var threads = Executors.newFixedThreadPool(CLIENTS + 1);
        try (pool) {
            run("CREATE TABLE wallets (id int PRIMARY KEY, cents int)");
            run("INSERT INTO wallets SELECT generate_series(0, " + CLIENTS + " - 1), 0");
            for (var step : STEPS) {
                var calls = new ArrayList<Callable<String>>();
                for (int call = 0; call < CLIENTS * CALLS; call++) {
                    var sql = "UPDATE wallets SET cents = cents + 1 WHERE id = " + call % CLIENTS + " RETURNING *";
                    calls.add(() -> run(sql));
                }
                calls.add(calls.size() / 2, () -> run(step));
                for (var outcome : threads.invokeAll(calls)) {
                    outcome.get();
                }
            }
            System.out.println(run("SELECT sum(cents) || min(currency) FROM wallets"));
        } finally {
            threads.shutdown();
        }
    }
}
