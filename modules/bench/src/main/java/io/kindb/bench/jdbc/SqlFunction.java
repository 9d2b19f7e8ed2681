package io.kindb.bench.jdbc;

import java.sql.SQLException;

/** A function that may raise an SQL error. */
@FunctionalInterface
public interface SqlFunction<A, R> {
  R apply(A argument) throws SQLException;
}
