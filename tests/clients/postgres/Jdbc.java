import java.sql.*;
import java.time.*;
import java.util.*;

/** Prints what PostgreSQL's JDBC driver gets, a line for each result. test_jdbc.py checks it. */
class Jdbc {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0], "anyone", System.getenv("PGPASSWORD"))) {
            DatabaseMetaData listed = connection.getMetaData();
            print(listed.getSchemas(), "TABLE_SCHEM");
            print(listed.getTables(null, "public", "%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE");
            print(listed.getColumns(null, "public", "turbine", "%"), "COLUMN_NAME", "TYPE_NAME");
            print(listed.getPrimaryKeys(null, "public", "turbine"), "COLUMN_NAME");
            print(listed.getImportedKeys(null, "public", "turbine"), "FK_NAME");
            print(listed.getIndexInfo(null, "public", "turbine", false, true), "INDEX_NAME");

            connection.setAutoCommit(false);
            connection.setReadOnly(true);
            PreparedStatement query = connection.prepareStatement(
                "SELECT kw, time, brake FROM turbine WHERE id = ? AND time >= ? AND time < ? AND kw > ?"
                    + " AND time <= ? ORDER BY time");
            query.setFetchSize(1);
            // From the fifth run on, the statement has a name and its results are binary.
            for (int run = 0; run < 7; run++) {
                query.setString(1, "WT2");
                query.setTimestamp(2, Timestamp.from(Instant.parse("2025-03-01T00:00:30Z")));
                query.setObject(3, OffsetDateTime.parse("2025-03-01T02:01:30+02:00"));
                query.setDouble(4, 0.5);
                query.setObject(5, LocalDateTime.parse("2025-03-01T00:01:00"));
                print(query.executeQuery(), "kw", "time", "brake");
            }
            query = connection.prepareStatement("SELECT count(*) AS n FROM turbine WHERE time::date IN (?, ?) AND time >= ? AND time::time >= ?");
            for (int run = 0; run < 7; run++) {
                query.setTimestamp(1, Timestamp.valueOf("2025-03-01 00:00:00"));
                query.setDate(2, java.sql.Date.valueOf("2025-03-05"));
                query.setDate(3, java.sql.Date.valueOf("2025-03-01"));
                query.setTime(4, java.sql.Time.valueOf("00:00:00"));
                print(query.executeQuery(), "n");
            }
            connection.commit();
            System.out.println(connection.isValid(30));
        }
    }

    static void print(ResultSet rows, String... columns) throws SQLException {
        StringJoiner line = new StringJoiner("|");
        while (rows.next()) {
            for (String column : columns) line.add(String.valueOf(rows.getObject(column)));
        }
        System.out.println(line);
    }
}
