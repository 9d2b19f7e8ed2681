package io.kindb.sql.type;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.UserType;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The type of an expression, without its modifier. {@link TypeKind} states the Java class of its
 * values; SQL NULL is Java null. Each type has one instance, so types are compared with {@code ==}.
 */
public final class SqlType {
  /** A field of a row type. */
  public record Field(String name, SqlType type) {}

  private static final int RECORD_ARRAY_OID = 2287;
  private static final Map<String, SqlType> TYPES_BY_NAME = new LinkedHashMap<>();
  private static final Int2ObjectMap<SqlType> TYPES_BY_OID = new Int2ObjectOpenHashMap<>();
  private static final Map<DataType, SqlType> TYPES_BY_DATA_TYPE = new EnumMap<>(DataType.class);

  /**
   * The enum and row types that are in use, by their definitions, and the arrays that start at
   * subscript 0, by their ordinary types.
   */
  private static final Cache<Object, SqlType> DEFINED_TYPES =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  public static final SqlType BOOLEAN = defineScalar(TypeKind.BOOLEAN);
  public static final SqlType SMALLINT = defineScalar(TypeKind.SMALLINT);
  public static final SqlType INTEGER = defineScalar(TypeKind.INTEGER);
  public static final SqlType BIGINT = defineScalar(TypeKind.BIGINT);
  public static final SqlType NUMERIC = defineScalar(TypeKind.NUMERIC);
  public static final SqlType REAL = defineScalar(TypeKind.REAL);
  public static final SqlType DOUBLE = defineScalar(TypeKind.DOUBLE);
  public static final SqlType TEXT = defineScalar(TypeKind.TEXT);
  public static final SqlType VARCHAR = defineScalar(TypeKind.VARCHAR);
  public static final SqlType CHAR = defineScalar(TypeKind.CHAR);
  public static final SqlType BYTEA = defineScalar(TypeKind.BYTEA);
  public static final SqlType UUID = defineScalar(TypeKind.UUID);
  public static final SqlType DATE = defineScalar(TypeKind.DATE);
  public static final SqlType TIMESTAMP = defineScalar(TypeKind.TIMESTAMP);
  public static final SqlType TIMESTAMPTZ = defineScalar(TypeKind.TIMESTAMPTZ);
  public static final SqlType JSONB = defineScalar(TypeKind.JSONB);
  public static final SqlType INTERVAL = defineScalar(TypeKind.INTERVAL);
  public static final SqlType TIME = defineScalar(TypeKind.TIME);
  public static final SqlType JSON = defineScalar(TypeKind.JSON);
  public static final SqlType INET = defineScalar(TypeKind.INET);
  public static final SqlType TSVECTOR = defineScalar(TypeKind.TSVECTOR);
  public static final SqlType TSQUERY = defineScalar(TypeKind.TSQUERY);

  /**
   * A {@code tsquery} in a column of a key. As in the stored key, its equality and order
   * distinguish weights and prefix flags. No name or OID resolves to this type.
   */
  public static final SqlType TSQUERY_KEY =
      new SqlType(TypeKind.TSQUERY, TSQUERY.oid, TSQUERY.internalName, TSQUERY.sqlName);

  public static final SqlType REGCONFIG = defineScalar(TypeKind.REGCONFIG);
  public static final SqlType NAME = defineScalar(TypeKind.NAME);
  public static final SqlType INTERNAL_CHAR = defineScalar(TypeKind.INTERNAL_CHAR);
  public static final SqlType BIT = defineScalar(TypeKind.BIT);
  public static final SqlType OID = defineScalar(TypeKind.OID);
  public static final SqlType REGCLASS = defineScalar(TypeKind.REGCLASS);
  public static final SqlType REGTYPE = defineScalar(TypeKind.REGTYPE);
  public static final SqlType REGNAMESPACE = defineScalar(TypeKind.REGNAMESPACE);
  public static final SqlType REGROLE = defineScalar(TypeKind.REGROLE);
  public static final SqlType REGPROC = defineScalar(TypeKind.REGPROC);
  public static final SqlType REGPROCEDURE = defineScalar(TypeKind.REGPROCEDURE);
  public static final SqlType UNKNOWN = defineScalar(TypeKind.UNKNOWN);
  public static final SqlType VOID = defineScalar(TypeKind.VOID);
  public static final SqlType RECORD = defineScalar(TypeKind.RECORD);
  public static final SqlType ANY = defineScalar(TypeKind.ANY);
  public static final SqlType ANY_NON_ARRAY = defineScalar(TypeKind.ANY_NON_ARRAY);
  public static final SqlType ANY_ELEMENT = defineScalar(TypeKind.ANY_ELEMENT);
  public static final SqlType ANY_ARRAY = defineScalar(TypeKind.ANY_ARRAY);
  public static final SqlType ANY_ENUM = defineScalar(TypeKind.ANY_ENUM);

  public static final SqlType BOOLEAN_ARRAY = register(BOOLEAN.createArrayType(1000));
  public static final SqlType SMALLINT_ARRAY = register(SMALLINT.createArrayType(1005));
  public static final SqlType INTEGER_ARRAY = register(INTEGER.createArrayType(1007));
  public static final SqlType BIGINT_ARRAY = register(BIGINT.createArrayType(1016));
  public static final SqlType NUMERIC_ARRAY = register(NUMERIC.createArrayType(1231));
  public static final SqlType REAL_ARRAY = register(REAL.createArrayType(1021));
  public static final SqlType DOUBLE_ARRAY = register(DOUBLE.createArrayType(1022));
  public static final SqlType TEXT_ARRAY = register(TEXT.createArrayType(1009));
  public static final SqlType VARCHAR_ARRAY = register(VARCHAR.createArrayType(1015));
  public static final SqlType CHAR_ARRAY = register(CHAR.createArrayType(1014));
  public static final SqlType BYTEA_ARRAY = register(BYTEA.createArrayType(1001));
  public static final SqlType UUID_ARRAY = register(UUID.createArrayType(2951));
  public static final SqlType DATE_ARRAY = register(DATE.createArrayType(1182));
  public static final SqlType TIMESTAMP_ARRAY = register(TIMESTAMP.createArrayType(1115));
  public static final SqlType TIMESTAMPTZ_ARRAY = register(TIMESTAMPTZ.createArrayType(1185));
  public static final SqlType JSONB_ARRAY = register(JSONB.createArrayType(3807));
  public static final SqlType INTERVAL_ARRAY = register(INTERVAL.createArrayType(1187));
  public static final SqlType TIME_ARRAY = register(TIME.createArrayType(1183));
  public static final SqlType JSON_ARRAY = register(JSON.createArrayType(199));
  public static final SqlType INET_ARRAY = register(INET.createArrayType(1041));
  public static final SqlType NAME_ARRAY = register(NAME.createArrayType(1003));
  public static final SqlType INTERNAL_CHAR_ARRAY = register(INTERNAL_CHAR.createArrayType(1002));
  public static final SqlType OID_ARRAY = register(OID.createArrayType(1028));
  public static final SqlType REGCLASS_ARRAY = register(REGCLASS.createArrayType(2210));
  public static final SqlType REGTYPE_ARRAY = register(REGTYPE.createArrayType(2211));

  /** An array of smallint that starts at subscript 0 and prints as {@code 1 2 3}. */
  public static final SqlType INT2VECTOR = defineVector(22, "int2vector", SMALLINT);

  /** An array of oid that starts at subscript 0 and prints as {@code 1 2 3}. */
  public static final SqlType OIDVECTOR = defineVector(30, "oidvector", OID);

  private final TypeKind kind;
  private final int oid;
  private final String internalName;
  private final String sqlName;

  // Assigned before the instance is published, and constant afterwards.
  private @Nullable SqlType elementType;
  private @Nullable SqlType arrayType;
  private @Nullable EnumType enumType;
  private List<Field> fields = List.of();
  private int lowerBound = 1;

  private volatile @Nullable TypeCodec codec;

  private SqlType(TypeKind kind, int oid, String internalName, String sqlName) {
    this.kind = kind;
    this.oid = oid;
    this.internalName = internalName;
    this.sqlName = sqlName;
  }

  public static SqlType of(ColumnType type) {
    EnumType definition = type.enumType();
    if (definition == null) {
      return requireNonNull(TYPES_BY_DATA_TYPE.get(type.dataType()));
    }
    return type.dataType() == DataType.ENUM
        ? ofEnum(definition)
        : ofEnum(definition).getArrayType();
  }

  public static SqlType ofEnum(EnumType definition) {
    return DEFINED_TYPES.get(
        definition,
        _ -> {
          var type =
              new SqlType(
                  TypeKind.ENUM,
                  definition.id(),
                  definition.name(),
                  formatName(definition, definition.userSchemaName() != null));
          type.enumType = definition;
          return type.createArrayType(definition.getArrayTypeId()).getElementType();
        });
  }

  public static SqlType ofRow(List<Field> fields) {
    return DEFINED_TYPES.get(
        List.copyOf(fields),
        _ -> {
          var type = new SqlType(TypeKind.RECORD, RECORD.oid, RECORD.internalName, RECORD.sqlName);
          type.fields = List.copyOf(fields);
          return type.createArrayType(RECORD_ARRAY_OID).getElementType();
        });
  }

  /** Returns the built-in types, followed by {@code enumTypes} and their array types. */
  public static Stream<SqlType> streamTypes(List<EnumType> enumTypes) {
    return Stream.concat(TYPES_BY_NAME.values().stream(), streamEnumTypes(enumTypes));
  }

  /** Returns the built-in type with this OID, or throws 0A000. */
  public static SqlType fromOid(int oid) {
    return fromOid(oid, List::of);
  }

  /** As {@link #findByOid}, but throws 0A000 for an unknown OID. */
  public static SqlType fromOid(int oid, Supplier<List<EnumType>> enumTypes) {
    SqlType type = findByOid(oid, enumTypes);
    if (type == null) {
      throw SqlException.createUnsupported("the type with OID " + Integer.toUnsignedString(oid));
    }
    return type;
  }

  /** Requests {@code enumTypes} only if no built-in type has the OID. */
  public static @Nullable SqlType findByOid(int oid, Supplier<List<EnumType>> enumTypes) {
    SqlType type = TYPES_BY_OID.get(oid);
    return type != null
        ? type
        : streamEnumTypes(enumTypes.get())
            .filter(candidate -> candidate.oid == oid)
            .findFirst()
            .orElse(null);
  }

  /**
   * Looks up the {@code pg_type.typname} of a built-in type, such as {@code int4} or {@code _text}.
   */
  public static @Nullable SqlType findByInternalName(String internalName) {
    // Debezium casts a constant to the type of pg_current_xact_id.
    return internalName.equals("xid8") ? BIGINT : TYPES_BY_NAME.get(internalName);
  }

  /**
   * Ignores the modifiers and brackets of {@code name}. Requests {@code enumTypes} only if no
   * built-in type has it.
   */
  public static @Nullable SqlType findByName(TypeName name, Supplier<List<EnumType>> enumTypes) {
    SqlType type = findByInternalName(name.name());
    return type != null
        ? type
        : streamEnumTypes(enumTypes.get().stream().filter(name::refersTo).toList())
            .filter(candidate -> candidate.internalName.equals(name.getLocalName()))
            .findFirst()
            .orElse(null);
  }

  public static String formatName(UserType type, boolean includesSchema) {
    return (includesSchema
            ? Identifiers.quoteIdentifier(type.getNamespace().schemaName()) + "."
            : "")
        + Identifiers.quoteIdentifier(type.name());
  }

  public TypeKind getKind() {
    return kind;
  }

  public int getOid() {
    return oid;
  }

  /** Returns {@code pg_type.typname}. */
  public String getInternalName() {
    return internalName;
  }

  /**
   * Returns the name that {@code format_type} gives: an enum has its schema unless {@code scope}
   * finds it.
   */
  public String formatName(NameScope scope, Supplier<Catalog> catalog) {
    EnumType definition = findEnumType();
    return definition == null
        ? sqlName
        : formatName(definition, !scope.isVisible(definition, catalog)) + (isArray() ? "[]" : "");
  }

  /** Returns the name that error messages and stored text use. */
  public String getSqlName() {
    return sqlName;
  }

  public TypeCategory getCategory() {
    return kind.category;
  }

  /** Returns {@code pg_type.typlen}, which is negative for a type of variable length. */
  public int getLength() {
    return kind.length;
  }

  /** Returns the type's stored form, or null if a column cannot have this type. */
  public @Nullable DataType findDataType() {
    DataType scalarType = isVector() ? null : getScalarType().kind.dataType;
    return scalarType != null && isArray() ? scalarType.findArrayType() : scalarType;
  }

  /** Returns the definition of an enum, or of the elements of an array of one. */
  public @Nullable EnumType findEnumType() {
    return getScalarType().enumType;
  }

  /** Returns the fields of a row type. */
  public List<Field> getFields() {
    return fields;
  }

  /** Returns whether the stored key of a value follows its SQL equality and order. */
  public boolean hasOrderedKey() {
    return getScalarType() != JSONB && getScalarType() != TSQUERY;
  }

  /** Returns the type whose equality is that of this type's stored keys. */
  public SqlType getKeyType() {
    return this == TSQUERY ? TSQUERY_KEY : this;
  }

  /** The inverse of {@link #getKeyType}. */
  public SqlType getDeclaredType() {
    return this == TSQUERY_KEY ? TSQUERY : this;
  }

  /** Returns whether the type has equality and order. */
  public boolean isComparable() {
    SqlType scalarType = getScalarType();
    return scalarType != JSON
        && scalarType != VOID
        && scalarType.fields.stream().allMatch(field -> field.type.isComparable());
  }

  public boolean isRow() {
    return kind == TypeKind.RECORD;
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
        || this == REGPROC
        || this == REGPROCEDURE;
  }

  /** Returns whether overload resolution favors this type within its category. */
  public boolean isPreferred() {
    return this == BOOLEAN
        || this == DOUBLE
        || this == INET
        || this == OID
        || this == TEXT
        || this == TIMESTAMPTZ
        || this == INTERVAL;
  }

  /** Returns the subscript of an array's first element. */
  public int getLowerBound() {
    return lowerBound;
  }

  /**
   * Returns the type of a cast of a vector to this array type, which keeps the vector's subscripts.
   */
  public SqlType withZeroLowerBound() {
    if (lowerBound == 0) {
      return this;
    }
    return DEFINED_TYPES.get(
        this,
        _ -> {
          var type = new SqlType(kind, oid, internalName, sqlName);
          type.elementType = getElementType();
          type.lowerBound = 0;
          return type;
        });
  }

  public SqlType getElementType() {
    return requireNonNull(elementType, "not an array type");
  }

  /** Returns the element type of an array type, and otherwise this type. */
  public SqlType getScalarType() {
    return elementType == null ? this : elementType;
  }

  public @Nullable SqlType findArrayType() {
    return arrayType;
  }

  /** Returns the type of an array of this type, or throws 0A000. */
  public SqlType getArrayType() {
    if (arrayType == null) {
      throw SqlException.createUnsupported(
          isArray() ? "a multidimensional array" : "an array of " + sqlName);
    }
    return arrayType;
  }

  /** Returns the type of a list of these values that only the executor sees. They may be arrays. */
  public SqlType getListType() {
    if (arrayType != null) {
      return arrayType;
    }
    var type = new SqlType(TypeKind.ARRAY, 0, internalName, sqlName + "[]");
    type.elementType = this;
    return type;
  }

  @Override
  public String toString() {
    return sqlName;
  }

  TypeCodec getCodec() {
    TypeCodec current = codec;
    if (current == null) {
      current = TypeCodecs.createCodec(this);
      codec = current;
    }
    return current;
  }

  private SqlType createArrayType(int arrayOid) {
    var type = new SqlType(TypeKind.ARRAY, arrayOid, "_" + internalName, sqlName + "[]");
    type.elementType = this;
    arrayType = type;
    return type;
  }

  private static Stream<SqlType> streamEnumTypes(List<EnumType> enumTypes) {
    List<SqlType> types = enumTypes.stream().map(SqlType::ofEnum).toList();
    return Stream.concat(types.stream(), types.stream().map(SqlType::getArrayType));
  }

  private static SqlType defineScalar(TypeKind kind) {
    return register(new SqlType(kind, kind.oid, kind.internalName, kind.sqlName));
  }

  private static SqlType defineVector(int oid, String name, SqlType elementType) {
    var type = new SqlType(TypeKind.ARRAY, oid, name, name);
    type.elementType = elementType;
    type.lowerBound = 0;
    return register(type);
  }

  private static SqlType register(SqlType type) {
    TYPES_BY_OID.put(type.oid, type);
    TYPES_BY_NAME.put(type.internalName, type);
    DataType dataType = type.findDataType();
    if (dataType != null) {
      TYPES_BY_DATA_TYPE.putIfAbsent(dataType, type);
    }
    return type;
  }
}
