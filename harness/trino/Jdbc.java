import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Drives Trino's JDBC driver and prints what it sees, for tests to judge. Arguments: URL, an action, and its SQL. */
public class Jdbc {
    public static void main(String[] arguments) throws Exception {
        TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            switch (arguments[1]) {
                case "query" -> print(connection.createStatement().executeQuery(arguments[2]));
                case "types" -> printTypes(connection.createStatement().executeQuery(arguments[2]));
                case "write" -> write(connection);
                case "transaction" -> transaction(connection, arguments[2]);
                case "browse" -> browse(connection);
                case "prepare" -> prepare(connection);
                case "cancel" -> cancel(connection, arguments[2]);
                default -> throw new IllegalArgumentException(arguments[1]);
            }
        }
    }

    static void browse(Connection connection) throws SQLException {
        DatabaseMetaData metadata = connection.getMetaData();
        System.out.println(connection.isValid(60) + " " + metadata.getDatabaseProductVersion());
        print(metadata.getCatalogs(), "TABLE_CAT");
        print(metadata.getSchemas("holdfast", "def%"), "TABLE_SCHEM");
        print(metadata.getTables("holdfast", "default", "%", new String[] {"TABLE"}), "TABLE_NAME");
        print(metadata.getColumns("holdfast", "default", "nation", "n\\_%key"), "COLUMN_NAME", "TYPE_NAME", "DATA_TYPE");
        // Tools ask for all of these while they draw a schema, and need no rows from them, only no error.
        for (ResultSet rows : List.of(
                metadata.getTableTypes(), metadata.getTypeInfo(), metadata.getPrimaryKeys(null, null, "nation"),
                metadata.getImportedKeys(null, null, "nation"), metadata.getProcedures(null, null, "%"),
                metadata.getProcedureColumns(null, null, "%", "%"), metadata.getUDTs(null, null, "%", null),
                metadata.getSuperTypes(null, "%", "%"), metadata.getSuperTables(null, "%", "%"),
                metadata.getAttributes(null, null, "%", "%"), metadata.getPseudoColumns(null, null, "%", "%"))) {
            while (rows.next()) {}
        }
    }

    static void prepare(Connection connection) throws SQLException {
        String sql = "SELECT n_name, ? AS a, ? AS b, ? AS c, ? AS d, ? AS e, ? AS f, ? AS g, ? AS h"
                + " FROM nation WHERE n_nationkey = ? AND ?";
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            ResultSetMetaData columns = statement.getMetaData();
            int parameters = statement.getParameterMetaData().getParameterCount();
            System.out.println(parameters + " " + columns.getColumnName(1) + " " + columns.getColumnTypeName(1));
            statement.setString(1, "it's ?");
            statement.setBigDecimal(2, new BigDecimal("-0.000000000012345"));
            statement.setDouble(3, 0.25);
            statement.setDate(4, java.sql.Date.valueOf("2024-02-29"));
            statement.setTimestamp(5, Timestamp.valueOf("2024-02-29 01:02:03.456"));
            statement.setNull(6, Types.INTEGER);
            statement.setLong(7, Long.MIN_VALUE);
            statement.setBytes(8, new byte[] {0, -1});
            statement.setBoolean(10, true);
            for (int key : new int[] {7, 12}) {
                statement.setInt(9, key);
                print(statement.executeQuery());
            }
        }
    }

    static void write(Connection connection) throws SQLException {
        Statement statement = connection.createStatement();
        System.out.println(statement.executeUpdate("CREATE TABLE local.default.t AS SELECT 1 AS n"));
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO local.default.t VALUES ?, 3")) {
            insert.setInt(1, 2);
            System.out.println(insert.executeUpdate());
        }
        System.out.println(statement.executeUpdate("ALTER TABLE local.default.t RENAME TO u"));
        print(statement.executeQuery("SELECT sum(n) FROM local.default.u"));
    }

    static void transaction(Connection connection, String table) throws SQLException {
        Statement statement = connection.createStatement();
        connection.setAutoCommit(false);
        print(statement.executeQuery("SELECT count(*) FROM " + table));
        connection.commit();
        try {
            statement.executeUpdate("DELETE FROM " + table);
        } catch (SQLException error) {
            System.out.println(error.getMessage());
        }
        connection.rollback();
        connection.setAutoCommit(true);
        System.out.println(statement.executeUpdate("ANALYZE " + table));
        System.out.println(statement.executeUpdate("DELETE FROM " + table));
    }

    /** Cancels when a line arrives on standard input. */
    static void cancel(Connection connection, String sql) throws Exception {
        Statement statement = connection.createStatement();
        Thread query = new Thread(() -> {
            try {
                print(statement.executeQuery(sql));
            } catch (SQLException error) {
                System.out.println("stopped");
            }
        });
        query.start();
        System.in.read();
        // Until the driver has the first answer, it has nothing to cancel and says nothing.
        while (query.isAlive()) {
            statement.cancel();
            query.join(100);
        }
    }

    static void printTypes(ResultSet rows) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        rows.next();
        for (int index = 1; index <= columns.getColumnCount(); index++) {
            System.out.println(JDBCType.valueOf(columns.getColumnType(index)) + " " + text(rows.getObject(index)));
        }
    }

    static void print(ResultSet rows, String... names) throws SQLException {
        int count = names.length > 0 ? names.length : rows.getMetaData().getColumnCount();
        while (rows.next()) {
            StringJoiner line = new StringJoiner("|");
            for (int index = 0; index < count; index++) {
                line.add(text(names.length > 0 ? rows.getObject(names[index]) : rows.getObject(index + 1)));
            }
            System.out.println(line);
        }
    }

    static String text(Object value) throws SQLException {
        if (value instanceof byte[] bytes) return HexFormat.of().formatHex(bytes);
        if (value instanceof Array array) return Arrays.toString((Object[]) array.getArray());
        if (value instanceof BigDecimal decimal) return decimal.toPlainString();
        return String.valueOf(value).replace("\n", "\\n");
    }
}
