import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URI;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Calls every method of DatabaseMetaData on shop.sql's schema, and prints what each gives. */
public class Metadata {
    /** These are called too, but say which server it is. */
    static final Set<String> OF_THE_SERVER = Set.of(
        "getConnection", "getURL", "getDatabaseProductVersion", "getDatabaseMinorVersion", "getCatalogs",
        // The parser is a later version's, and has its keywords.
        "getSQLKeywords");
    /** The size of an index, which is an estimate. */
    static final Set<String> ESTIMATES = Set.of("CARDINALITY", "PAGES");
    static final String[] TABLES = {"customers", "invoices", "Invoice Lines", "owed", "billed", "absent"};

    /** The arguments of each call of a method. A table's name is tried in every place that takes one. */
    static List<Object[]> calls(Method method) {
        var calls = new ArrayList<Object[]>();
        for (String table : TABLES) {
            Object[] arguments = switch (method.getName()) {
                case "getPrimaryKeys", "getImportedKeys", "getExportedKeys", "getVersionColumns", "getSuperTables",
                     "getTablePrivileges" -> new Object[] {null, "public", table};
                case "getColumns", "getColumnPrivileges", "getPseudoColumns" -> new Object[] {null, "public", table, "%"};
                case "getIndexInfo" -> new Object[] {null, "public", table, table.equals("customers"), true};
                case "getBestRowIdentifier" -> new Object[] {null, "public", table, 0, true};
                case "getCrossReference" -> new Object[] {null, "public", "customers", null, "public", table};
                default -> null;
            };
            if (arguments != null) calls.add(arguments);
        }
        if (!calls.isEmpty()) return calls;
        // In the others the second string is a schema, and a null matches anything.
        Class<?>[] types = method.getParameterTypes();
        Object[] arguments = new Object[types.length];
        Arrays.setAll(arguments, at -> types[at] == int.class ? (Object) ResultSet.TYPE_FORWARD_ONLY
            : types[at] == String.class && at == 1 ? "public" : null);
        calls.add(arguments);
        return calls;
    }

    static List<String> rows(ResultSet result) throws SQLException {
        var rows = new ArrayList<String>();
        var columns = result.getMetaData();
        while (result.next()) {
            var row = new ArrayList<String>();
            for (int at = 1; at <= columns.getColumnCount(); at++) {
                String label = columns.getColumnLabel(at).toUpperCase();
                String value = String.valueOf(result.getString(at));
                if (label.equals("SPECIFIC_NAME")) value = value.replaceAll("_\\d+$", "_OID");
                if (!ESTIMATES.contains(label)) row.add(label + "=" + value);
            }
            rows.add(String.join(" ", row));
        }
        return rows;
    }

    static List<String> answer(DatabaseMetaData metadata, Method method, Object[] arguments) throws Exception {
        try {
            Object answer = method.invoke(metadata, arguments);
            return answer instanceof ResultSet result ? rows(result) : List.of(String.valueOf(answer));
        } catch (InvocationTargetException thrown) {
            // The driver itself refuses a few. An error from the server must not pass for one of those.
            if (thrown.getCause() instanceof java.sql.SQLFeatureNotSupportedException) return List.of("not in the driver");
            throw thrown;
        }
    }

    public static void main(String[] given) throws Exception {
        URI dsn = new URI(given[0]);
        String[] login = (dsn.getUserInfo() + ":unused").split(":");
        String url = "jdbc:postgresql://" + dsn.getHost() + ":" + dsn.getPort() + dsn.getPath();
        Connection connection = DriverManager.getConnection(url, login[0], login[1]);
        connection.createStatement().execute("CREATE PROCEDURE settled(INOUT n int, note text) LANGUAGE sql AS 'SELECT n'");
        Method[] methods = DatabaseMetaData.class.getDeclaredMethods();
        Arrays.sort(methods, Comparator.comparing(Method::toString));
        for (Method method : methods) {
            for (Object[] arguments : calls(method)) {
                var lines = answer(connection.getMetaData(), method, arguments).stream();
                if (method.getName().equals("getTypeInfo")) {
                    // PostgreSQL has more types. These are the schema's, in an order that the driver leaves open.
                    lines = lines.filter(line -> line.matches("TYPE_NAME=_?(int[248]|numeric|text|varchar|bpchar|bool|bytea"
                        + "|uuid|date|interval|timestamptz|float8|jsonb|inet|status|serial) .*")).sorted();
                }
                System.out.println(method.getName() + Arrays.toString(arguments));
                if (!OF_THE_SERVER.contains(method.getName())) lines.forEach(line -> System.out.println("  " + line));
            }
        }
    }
}
