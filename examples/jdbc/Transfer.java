import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Scanner;

/** Moves a cent for each transfer id on standard input, exactly once. See ../README.md. */
public class Transfer {
    static Connection connect() throws SQLException {
        // postgresql://user:password@hosts/database?options
        String[] parts = System.getenv("LEDGERLINE_DSN").split("://|@|\\?");
        String[] login = parts[1].split(":");
        String options = "?targetServerType=primary&hostRecheckSeconds=0&connectTimeout=2";
        var connection = DriverManager.getConnection("jdbc:postgresql://" + parts[2] + options, login[0], login[1]);
        connection.setAutoCommit(false);
        return connection;
    }

    static void transfer(Connection connection, long id) throws SQLException {
        try (var claim = connection.prepareStatement("INSERT INTO transfers VALUES (?) ON CONFLICT DO NOTHING");
             var move = connection.prepareStatement("UPDATE wallets SET cents = cents + ? WHERE id = ?")) {
            claim.setLong(1, id);
            if (claim.executeUpdate() == 1) {
                for (int wallet = 1; wallet <= 2; wallet++) {
                    move.setLong(1, wallet == 1 ? -1 : 1);
                    move.setInt(2, wallet);
                    move.addBatch();
                }
                move.executeBatch();
            }
        }
        connection.commit();
    }

    public static void main(String[] arguments) throws Exception {
        Connection connection = null;
        for (var input = new Scanner(System.in); input.hasNextLong();) {
            long id = input.nextLong();
            while (true) {
                try {
                    if (connection == null) connection = connect();
                    transfer(connection, id);
                    break;
                } catch (SQLException error) {
                    if (!String.valueOf(error.getSQLState()).matches("(08|40|53|57).*|25006|58030")) throw error;
                    System.err.println("retrying: " + error.getMessage());
                    if (connection != null) connection.close();
                    connection = null;
                    Thread.sleep(100);
                }
            }
            System.out.println(id);
        }
    }
}
