package io.kindb.catalog;

/**
 * The storable types, each with its PostgreSQL name and OID and the Java class of its values. SQL
 * NULL is Java null. Constants are stored by ordinal, so new ones are appended.
 */
public enum DataType {
  /** {@link Boolean}. */
  BOOLEAN("boolean", 16),
  /** {@link Long}, like the other integer types, so that keys do not depend on the width. */
  SMALLINT("smallint", 21),
  INTEGER("integer", 23),
  BIGINT("bigint", 20),
  /** {@link java.math.BigDecimal}. */
  NUMERIC("numeric", 1700),
  /** {@link Double}, rounded to single precision. */
  REAL("real", 700),
  /** {@link Double}. */
  DOUBLE("double precision", 701),
  /** {@link String}, ordered by code point as in the C collation. */
  TEXT("text", 25),
  VARCHAR("character varying", 1043),
  /** {@link String}, padded with spaces that comparisons and keys ignore. */
  CHAR("character", 1042),
  /** {@code byte[]}. */
  BYTEA("bytea", 17),
  /** {@link java.util.UUID}, ordered as unsigned bytes. */
  UUID("uuid", 2950),
  /** {@link Long}: days since 2000-01-01. */
  DATE("date", 1082),
  /** {@link Long}: microseconds since 2000-01-01 00:00:00. */
  TIMESTAMP("timestamp without time zone", 1114),
  /** {@link Long}: microseconds since 2000-01-01 00:00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone", 1184),
  /** {@link String} in PostgreSQL's normalized output form. */
  JSONB("jsonb", 3802);

  private final String sqlName;
  private final int oid;

  DataType(String sqlName, int oid) {
    this.sqlName = sqlName;
    this.oid = oid;
  }

  public String getSqlName() {
    return sqlName;
  }

  public int getOid() {
    return oid;
  }
}
