package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The storable types, each with its PostgreSQL name and OID and the Java class of its values. SQL
 * NULL is Java null.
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
  JSONB("jsonb", 3802),
  /** {@link String}, as it was written. It has no SQL equality, so DDL allows no key on it. */
  @Tag(16)
  @Since(3)
  JSON("json", 114),
  /**
   * {@link Long}: a {@link EnumType.Label#position}. The name and OID are those of its {@link
   * EnumType}.
   */
  @Tag(17)
  @Since(3)
  ENUM("anyenum", 3500),
  /** A {@link java.util.List} that may contain nulls, like the other array types. */
  @Tag(18)
  @Since(3)
  BOOLEAN_ARRAY(BOOLEAN),
  @Tag(19)
  @Since(3)
  SMALLINT_ARRAY(SMALLINT),
  @Tag(20)
  @Since(3)
  INTEGER_ARRAY(INTEGER),
  @Tag(21)
  @Since(3)
  BIGINT_ARRAY(BIGINT),
  @Tag(22)
  @Since(3)
  NUMERIC_ARRAY(NUMERIC),
  @Tag(23)
  @Since(3)
  REAL_ARRAY(REAL),
  @Tag(24)
  @Since(3)
  DOUBLE_ARRAY(DOUBLE),
  @Tag(25)
  @Since(3)
  TEXT_ARRAY(TEXT),
  @Tag(26)
  @Since(3)
  VARCHAR_ARRAY(VARCHAR),
  @Tag(27)
  @Since(3)
  CHAR_ARRAY(CHAR),
  @Tag(28)
  @Since(3)
  BYTEA_ARRAY(BYTEA),
  @Tag(29)
  @Since(3)
  UUID_ARRAY(UUID),
  @Tag(30)
  @Since(3)
  DATE_ARRAY(DATE),
  @Tag(31)
  @Since(3)
  TIMESTAMP_ARRAY(TIMESTAMP),
  @Tag(32)
  @Since(3)
  TIMESTAMPTZ_ARRAY(TIMESTAMPTZ),
  @Tag(33)
  @Since(3)
  JSONB_ARRAY(JSONB),
  @Tag(34)
  @Since(3)
  JSON_ARRAY(JSON),
  @Tag(35)
  @Since(3)
  ENUM_ARRAY(ENUM),
  /** {@link Long}: microseconds since midnight, up to 24:00. */
  @Tag(36)
  @Since(3)
  TIME("time without time zone", 1083),
  /** {@link Interval}. */
  @Tag(37)
  @Since(3)
  INTERVAL("interval", 1186),
  @Tag(38)
  @Since(3)
  TIME_ARRAY(TIME),
  @Tag(39)
  @Since(3)
  INTERVAL_ARRAY(INTERVAL),
  /**
   * {@code byte[]}: the address's length in bytes, its network part padded with zeros, the prefix
   * length, and the whole address. The order of these bytes is that of the values.
   */
  @Tag(40)
  @Since(5)
  INET("inet", 869),
  @Tag(41)
  @Since(5)
  INET_ARRAY(INET),
  /** {@link Long}, unsigned and 32 bits wide. */
  @Tag(42)
  @Since(5)
  OID("oid", 26),
  @Tag(43)
  @Since(5)
  OID_ARRAY(OID),
  /** {@code byte[]} in PostgreSQL's binary format, normalized. */
  @Tag(44)
  @Since(5)
  TSVECTOR("tsvector", 3614),
  /** {@link String} in PostgreSQL's output form. */
  @Tag(45)
  @Since(5)
  TSQUERY("tsquery", 3615);

  private final String sqlName;
  private final int oid;
  private final @Nullable DataType elementType;

  DataType(String sqlName, int oid) {
    this.sqlName = sqlName;
    this.oid = oid;
    elementType = null;
  }

  DataType(DataType elementType) {
    sqlName = elementType.sqlName + "[]";
    oid = 0;
    this.elementType = elementType;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Returns 0 for an array type. */
  public int getOid() {
    return oid;
  }

  public DataType getElementType() {
    return requireNonNull(elementType, "not an array type");
  }

  /** Returns the element type of an array type, and otherwise this type. */
  public DataType getScalarType() {
    return elementType == null ? this : elementType;
  }

  public @Nullable DataType findArrayType() {
    return Stream.of(values()).filter(type -> type.elementType == this).findFirst().orElse(null);
  }

  /** Returns whether the type has so few values that a hash of them would overload partitions. */
  public boolean hasFewValues() {
    return this == BOOLEAN || this == ENUM;
  }
}
