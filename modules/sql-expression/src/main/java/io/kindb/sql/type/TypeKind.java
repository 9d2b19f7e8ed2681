package io.kindb.sql.type;

import io.kindb.catalog.DataType;
import org.jspecify.annotations.Nullable;

/**
 * The representation of a {@link SqlType}'s values. A kind stands for one built-in type, except
 * that {@link #ARRAY}, {@link #ENUM} and {@link #RECORD} have many. Values of a storable kind have
 * the Java class that {@link DataType} states.
 */
public enum TypeKind {
  BOOLEAN(DataType.BOOLEAN, "bool", TypeCategory.BOOLEAN, 1),
  SMALLINT(DataType.SMALLINT, "int2", TypeCategory.NUMERIC, 2),
  INTEGER(DataType.INTEGER, "int4", TypeCategory.NUMERIC, 4),
  BIGINT(DataType.BIGINT, "int8", TypeCategory.NUMERIC, 8),
  NUMERIC(DataType.NUMERIC, "numeric", TypeCategory.NUMERIC, -1),
  REAL(DataType.REAL, "float4", TypeCategory.NUMERIC, 4),
  DOUBLE(DataType.DOUBLE, "float8", TypeCategory.NUMERIC, 8),
  TEXT(DataType.TEXT, "text", TypeCategory.STRING, -1),
  VARCHAR(DataType.VARCHAR, "varchar", TypeCategory.STRING, -1),
  CHAR(DataType.CHAR, "bpchar", TypeCategory.STRING, -1),
  BYTEA(DataType.BYTEA, "bytea", TypeCategory.USER, -1),
  UUID(DataType.UUID, "uuid", TypeCategory.USER, 16),
  DATE(DataType.DATE, "date", TypeCategory.DATETIME, 4),
  TIMESTAMP(DataType.TIMESTAMP, "timestamp", TypeCategory.DATETIME, 8),
  TIMESTAMPTZ(DataType.TIMESTAMPTZ, "timestamptz", TypeCategory.DATETIME, 8),
  JSONB(DataType.JSONB, "jsonb", TypeCategory.USER, -1),

  TIME(DataType.TIME, "time", TypeCategory.DATETIME, 8),
  INTERVAL(DataType.INTERVAL, "interval", TypeCategory.TIMESPAN, 16),
  JSON(DataType.JSON, "json", TypeCategory.USER, -1),
  INET(DataType.INET, "inet", TypeCategory.NETWORK, -1),

  TSVECTOR(DataType.TSVECTOR, "tsvector", TypeCategory.USER, -1),
  TSQUERY(DataType.TSQUERY, "tsquery", TypeCategory.USER, -1),
  /** {@link String}: the name of a text search configuration. */
  REGCONFIG(3734, "regconfig", TypeCategory.USER, 4),
  /** {@link String} of binary digits. No column has this type. */
  BIT(1560, "bit", TypeCategory.BIT_STRING, -1),
  /** {@link String}: an identifier. */
  NAME(19, "name", TypeCategory.STRING, 64),
  /** {@link String} of at most one character: the catalog's {@code "char"}. */
  INTERNAL_CHAR(18, "char", TypeCategory.STRING, 1),
  /** {@link Long}, unsigned and 32 bits wide. */
  OID(DataType.OID, "oid", TypeCategory.NUMERIC, 4),
  /** {@link ObjectReference}, like the other {@code reg} types. */
  REGCLASS(2205, "regclass", TypeCategory.NUMERIC, 4),
  REGTYPE(2206, "regtype", TypeCategory.NUMERIC, 4),
  REGNAMESPACE(4089, "regnamespace", TypeCategory.NUMERIC, 4),
  REGROLE(4096, "regrole", TypeCategory.NUMERIC, 4),
  REGPROC(24, "regproc", TypeCategory.NUMERIC, 4),
  REGPROCEDURE(2202, "regprocedure", TypeCategory.NUMERIC, 4),
  /** {@link String}: a literal or parameter whose type its context has not determined yet. */
  UNKNOWN(705, "unknown", TypeCategory.UNKNOWN, -2),
  /** The empty {@link String}. */
  VOID(2278, "void", TypeCategory.PSEUDO, 4),
  /** An {@code Object[]} of the values of {@link SqlType#getFields}. In a signature: any row. */
  RECORD(2249, "record", TypeCategory.PSEUDO, -1),
  /** In a function signature: any type. */
  ANY(2276, "any", TypeCategory.PSEUDO, 4),
  /** In a function signature: any type but an array. */
  ANY_NON_ARRAY(2776, "anynonarray", TypeCategory.PSEUDO, 4),
  /** In a function signature: one type, which all polymorphic arguments share. */
  ANY_ELEMENT(2283, "anyelement", TypeCategory.PSEUDO, 4),
  /** In a function signature: an array of {@link #ANY_ELEMENT}. */
  ANY_ARRAY(2277, "anyarray", TypeCategory.PSEUDO, -1),
  /** In a function signature: an {@link #ANY_ELEMENT} that is an enum. */
  ANY_ENUM(3500, "anyenum", TypeCategory.PSEUDO, 4),
  ENUM(DataType.ENUM, "enum", TypeCategory.ENUM, 4),
  /** A {@link java.util.List} that may contain nulls. It has one dimension. */
  ARRAY(0, "array", TypeCategory.ARRAY, -1);

  final int oid;
  final String internalName;
  final String sqlName;
  final TypeCategory category;
  final int length;
  final @Nullable DataType dataType;

  TypeKind(DataType dataType, String internalName, TypeCategory category, int length) {
    this(dataType.getOid(), internalName, dataType.getSqlName(), category, length, dataType);
  }

  TypeKind(int oid, String name, TypeCategory category, int length) {
    this(oid, name, name.equals("char") ? "\"char\"" : name, category, length, null);
  }

  TypeKind(
      int oid,
      String internalName,
      String sqlName,
      TypeCategory category,
      int length,
      @Nullable DataType dataType) {
    this.oid = oid;
    this.internalName = internalName;
    this.sqlName = sqlName;
    this.category = category;
    this.length = length;
    this.dataType = dataType;
  }
}
