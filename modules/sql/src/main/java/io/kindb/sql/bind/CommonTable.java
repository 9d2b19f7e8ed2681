package io.kindb.sql.bind;

/** What the name of a WITH item stands for in a FROM clause. */
interface CommonTable {
  String getName();

  /** Returns the rows for one reference, which is in a query block of {@code environment}. */
  BoundQuery planReference(Environment environment);
}
