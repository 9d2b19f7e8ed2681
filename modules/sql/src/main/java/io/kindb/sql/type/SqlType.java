package io.kindb.sql.type;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DataType;
import io.kindb.catalog.SqlException;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The type of an expression, without its modifier. Values of a storable type have the Java class
 * that {@link DataType} states. An array is a {@link List} that may contain nulls; it has one
 * dimension and starts at subscript 1. SQL NULL is Java null.
 */
public enum SqlType {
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

  /** {@link Interval}. */
  INTERVAL(1186, "interval", TypeCategory.TIMESPAN, 16),
  /** {@link String}, validated but not normalized. */
  JSON(114, "json", TypeCategory.USER, -1),
  /** {@link String}: an identifier. */
  NAME(19, "name", TypeCategory.STRING, 64),
  /** {@link String} of at most one character: the catalog's {@code "char"}. */
  INTERNAL_CHAR(18, "char", TypeCategory.STRING, 1),
  /** {@link Long}, unsigned and 32 bits wide. */
  OID(26, "oid", TypeCategory.NUMERIC, 4),
  /** {@link ObjectReference}, like the other {@code reg} types. */
  REGCLASS(2205, "regclass", TypeCategory.NUMERIC, 4),
  REGTYPE(2206, "regtype", TypeCategory.NUMERIC, 4),
  REGNAMESPACE(4089, "regnamespace", TypeCategory.NUMERIC, 4),
  REGROLE(4096, "regrole", TypeCategory.NUMERIC, 4),
  REGPROC(24, "regproc", TypeCategory.NUMERIC, 4),
  /** {@link String}: a literal or parameter whose type its context has not determined yet. */
  UNKNOWN(705, "unknown", TypeCategory.UNKNOWN, -2),
  /** The empty {@link String}. */
  VOID(2278, "void", TypeCategory.PSEUDO, 4),
  /** {@link String}: the text form of a function's result that has several fields. */
  RECORD(2249, "record", TypeCategory.PSEUDO, -1),
  /** In a function signature: any type. */
  ANY(2276, "any", TypeCategory.PSEUDO, 4),
  /** In a function signature: any type but an array. */
  ANY_NON_ARRAY(2776, "anynonarray", TypeCategory.PSEUDO, 4),
  /** In a function signature: one type, which all polymorphic arguments share. */
  ANY_ELEMENT(2283, "anyelement", TypeCategory.PSEUDO, 4),
  /** In a function signature: an array of {@link #ANY_ELEMENT}. */
  ANY_ARRAY(2277, "anyarray", TypeCategory.PSEUDO, -1),

  BOOLEAN_ARRAY(1000, BOOLEAN),
  SMALLINT_ARRAY(1005, SMALLINT),
  INTEGER_ARRAY(1007, INTEGER),
  BIGINT_ARRAY(1016, BIGINT),
  NUMERIC_ARRAY(1231, NUMERIC),
  REAL_ARRAY(1021, REAL),
  DOUBLE_ARRAY(1022, DOUBLE),
  TEXT_ARRAY(1009, TEXT),
  VARCHAR_ARRAY(1015, VARCHAR),
  CHAR_ARRAY(1014, CHAR),
  BYTEA_ARRAY(1001, BYTEA),
  UUID_ARRAY(2951, UUID),
  DATE_ARRAY(1182, DATE),
  TIMESTAMP_ARRAY(1115, TIMESTAMP),
  TIMESTAMPTZ_ARRAY(1185, TIMESTAMPTZ),
  JSONB_ARRAY(3807, JSONB),
  INTERVAL_ARRAY(1187, INTERVAL),
  JSON_ARRAY(199, JSON),
  NAME_ARRAY(1003, NAME),
  INTERNAL_CHAR_ARRAY(1002, INTERNAL_CHAR),
  OID_ARRAY(1028, OID),
  REGCLASS_ARRAY(2210, REGCLASS),
  REGTYPE_ARRAY(2211, REGTYPE),
  /** An array of smallint that starts at subscript 0 and prints as {@code 1 2 3}. */
  INT2VECTOR(22, "int2vector", "int2vector", TypeCategory.ARRAY, -1, null, SMALLINT),
  /** An array of oid that starts at subscript 0 and prints as {@code 1 2 3}. */
  OIDVECTOR(30, "oidvector", "oidvector", TypeCategory.ARRAY, -1, null, OID);

  private static final Int2ObjectMap<SqlType> TYPES_BY_OID = new Int2ObjectOpenHashMap<>();
  private static final Map<String, SqlType> TYPES_BY_NAME = new HashMap<>();
  private static final Map<DataType, SqlType> TYPES_BY_DATA_TYPE = new EnumMap<>(DataType.class);

  static {
    for (SqlType type : values()) {
      TYPES_BY_OID.put(type.oid, type);
      TYPES_BY_NAME.put(type.internalName, type);
      if (type.dataType != null) {
        TYPES_BY_DATA_TYPE.put(type.dataType, type);
      }
    }
  }

  private final int oid;
  private final String internalName;
  private final String sqlName;
  private final TypeCategory category;
  private final int length;
  private final @Nullable DataType dataType;
  private final @Nullable SqlType elementType;

  SqlType(DataType dataType, String internalName, TypeCategory category, int length) {
    this(dataType.getOid(), internalName, dataType.getSqlName(), category, length, dataType, null);
  }

  SqlType(int oid, String name, TypeCategory category, int length) {
    this(oid, name, name.equals("char") ? "\"char\"" : name, category, length, null, null);
  }

  SqlType(int oid, SqlType element) {
    this(
        oid,
        "_" + element.internalName,
        element.sqlName + "[]",
        TypeCategory.ARRAY,
        -1,
        null,
        element);
  }

  SqlType(
      int oid,
      String internalName,
      String sqlName,
      TypeCategory category,
      int length,
      @Nullable DataType dataType,
      @Nullable SqlType elementType) {
    this.oid = oid;
    this.internalName = internalName;
    this.sqlName = sqlName;
    this.category = category;
    this.length = length;
    this.dataType = dataType;
    this.elementType = elementType;
  }

  public static SqlType of(DataType dataType) {
    return requireNonNull(TYPES_BY_DATA_TYPE.get(dataType));
  }

  /** Returns the type with this OID, or throws 0A000. */
  public static SqlType fromOid(int oid) {
    SqlType type = findByOid(oid);
    if (type == null) {
      throw SqlException.createUnsupported("the type with OID " + Integer.toUnsignedString(oid));
    }
    return type;
  }

  public static @Nullable SqlType findByOid(int oid) {
    return TYPES_BY_OID.get(oid);
  }

  /** Looks up a {@code pg_type.typname}, such as {@code int4} or {@code _text}. */
  public static @Nullable SqlType findByInternalName(String internalName) {
    return TYPES_BY_NAME.get(internalName);
  }

  public int getOid() {
    return oid;
  }

  /** Returns {@code pg_type.typname}. */
  public String getInternalName() {
    return internalName;
  }

  /** Returns the name that error messages and {@code format_type} use. */
  public String getSqlName() {
    return sqlName;
  }

  public TypeCategory getCategory() {
    return category;
  }

  /** Returns {@code pg_type.typlen}, which is negative for a type of variable length. */
  public int getLength() {
    return length;
  }

  /** Returns the type's stored form, or null if a column cannot have this type. */
  public @Nullable DataType findDataType() {
    return dataType;
  }

  public boolean isArray() {
    return elementType != null;
  }

  public boolean isVector() {
    return this == INT2VECTOR || this == OIDVECTOR;
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  public boolean isFloat() {
    return this == REAL || this == DOUBLE;
  }

  /** Returns whether values are {@link ObjectReference}s. */
  public boolean isObjectReference() {
    return this == REGCLASS
        || this == REGTYPE
        || this == REGNAMESPACE
        || this == REGROLE
        || this == REGPROC;
  }

  /** Returns whether overload resolution favors this type within its category. */
  public boolean isPreferred() {
    return this == BOOLEAN
        || this == DOUBLE
        || this == OID
        || this == TEXT
        || this == TIMESTAMPTZ
        || this == INTERVAL;
  }

  /** Returns the subscript of an array's first element. */
  public int getLowerBound() {
    return isVector() ? 0 : 1;
  }

  public SqlType getElementType() {
    return requireNonNull(elementType, "not an array type");
  }

  public @Nullable SqlType findArrayType() {
    return findByInternalName("_" + internalName);
  }

  /** Returns the type of an array of this type, or throws 0A000. */
  public SqlType getArrayType() {
    SqlType arrayType = findArrayType();
    if (arrayType == null) {
      throw SqlException.createUnsupported(
          isArray() ? "a multidimensional array" : "an array of " + sqlName);
    }
    return arrayType;
  }
}
