package io.kindb.catalog;

import io.kindb.runtime.Tag;

/**
 * The storable types, each with its PostgreSQL name and OID and the Java class of its values. SQL
 * NULL is Java null. Constants are stored by ordinal, so new ones are appended.
 */
public enum DataType {
  /** {@link Boolean}. */
  @Tag(0)
  BOOLEAN("boolean", 16),
  /** {@link Long}, like the other integer types, so that keys do not depend on the width. */
  @Tag(1)
  SMALLINT("smallint", 21),
  @Tag(2)
  INTEGER("integer", 23),
  @Tag(3)
  BIGINT("bigint", 20),
  /** {@link java.math.BigDecimal}. */
  @Tag(4)
  NUMERIC("numeric", 1700),
  /** {@link Double}, rounded to single precision. */
  @Tag(5)
  REAL("real", 700),
  /** {@link Double}. */
  @Tag(6)
  DOUBLE("double precision", 701),
  /** {@link String}, ordered by code point as in the C collation. */
  @Tag(7)
  TEXT("text", 25),
  @Tag(8)
  VARCHAR("character varying", 1043),
  /** {@link String}, padded with spaces that comparisons and keys ignore. */
  @Tag(9)
  CHAR("character", 1042),
  /** {@code byte[]}. */
  @Tag(10)
  BYTEA("bytea", 17),
  /** {@link java.util.UUID}, ordered as unsigned bytes. */
  @Tag(11)
  UUID("uuid", 2950),
  /** {@link Long}: days since 2000-01-01. */
  @Tag(12)
  DATE("date", 1082),
  /** {@link Long}: microseconds since 2000-01-01 00:00:00. */
  @Tag(13)
  TIMESTAMP("timestamp without time zone", 1114),
  /** {@link Long}: microseconds since 2000-01-01 00:00:00 UTC. */
  @Tag(14)
  TIMESTAMPTZ("timestamp with time zone", 1184),
  /** {@link String} in PostgreSQL's normalized output form. */
  @Tag(15)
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
