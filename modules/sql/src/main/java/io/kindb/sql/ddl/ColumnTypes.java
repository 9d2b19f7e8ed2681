package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.Domain;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import org.jspecify.annotations.Nullable;

/** The rules for column types: which can be stored, widened and used in one foreign key. */
final class ColumnTypes {
  private ColumnTypes() {}

  static ColumnType resolveType(CatalogDraft draft, TypeName name) {
    if (RoutineTypes.findRowTable(name, draft::getCatalog, draft.getScope()) != null) {
      throw SqlException.createUnsupported("a column of the row type " + name.name());
    }
    Domain domain = UserTypes.findDomain(draft::getCatalog, draft.getScope(), name);
    return domain != null
        ? domain.baseType()
        : ModifiedType.resolve(
                UserTypes.qualifyName(draft::getCatalog, draft.getScope(), name),
                draft::getEnumTypes)
            .toColumnType();
  }

  /** Throws 42704 unless a key or an index can have a column of {@code type}. */
  static void checkKeyType(ColumnType type) {
    if (!SqlType.of(type).isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type %s has no default operator class for access method \"btree\""
              .formatted(SqlType.of(type).getSqlName()));
    }
  }

  /** Returns the integer type that a serial type stands for, or null for any other type. */
  static @Nullable DataType findSerialType(TypeName name) {
    if (!name.equals(TypeName.of(name.name()))) {
      return null;
    }
    return switch (name.name()) {
      case "smallserial", "serial2" -> DataType.SMALLINT;
      case "serial", "serial4" -> DataType.INTEGER;
      case "bigserial", "serial8" -> DataType.BIGINT;
      default -> null;
    };
  }

  /** Returns whether each value of {@code oldType} is, unchanged, one of {@code newType}. */
  static boolean keepsValues(ColumnType oldType, ColumnType newType) {
    return oldType.equals(newType)
        || isWidening(ModifiedType.of(oldType), ModifiedType.of(newType));
  }

  static boolean isAssignable(SqlType source, ColumnType target) {
    return TypeCoercer.isAssignable(source, SqlType.of(target));
  }

  static void checkIdentityType(ColumnType type, @Nullable Domain domain) {
    if (domain != null || !SqlType.of(type).isInteger()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "identity column type must be smallint, integer, or bigint");
    }
  }

  /** Applies {@link #checkReference} to each pair of columns of {@code key}. */
  static void checkReferences(ForeignKey key, Table child, Table parent) {
    for (int index = 0; index < key.childColumnIds().size(); index++) {
      checkReference(
          key.name(),
          child.columns().get(key.childColumnIds().get(index)),
          parent.columns().get(key.parentColumnIds().get(index)));
    }
  }

  /** Throws unless equal values of the two columns have equal keys. */
  static void checkReference(String constraintName, Column child, Column parent) {
    SqlType childType = SqlType.of(child.type());
    SqlType parentType = SqlType.of(parent.type());
    if (sharesEncoding(childType, parentType)) {
      return;
    }
    if (isAcceptedByPostgresql(childType, parentType)) {
      throw SqlException.createUnsupported(
          "a foreign key from %s to %s".formatted(childType.getSqlName(), parentType.getSqlName()));
    }
    throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "foreign key constraint \"%s\" cannot be implemented".formatted(constraintName))
        .withField(
            SqlException.Field.DETAIL,
            "Key columns \"%s\" and \"%s\" are of incompatible types: %s and %s."
                .formatted(
                    child.name(), parent.name(), childType.getSqlName(), parentType.getSqlName()));
  }

  private static boolean isWidening(ModifiedType source, ModifiedType target) {
    if (!sharesEncoding(source.type(), target.type())
        || source.type().getScalarType() == SqlType.CHAR) {
      return false;
    }
    if (source.type().isInteger()) {
      return target.type().getLength() >= source.type().getLength();
    }
    if (target.modifier() < 0 || source.modifier() < 0) {
      return target.modifier() < 0;
    }
    return target.modifier() >= source.modifier()
        && (source.type().getScalarType() != SqlType.NUMERIC
            || source.getScale() == target.getScale());
  }

  private static boolean sharesEncoding(SqlType first, SqlType second) {
    return first == second
        || (first.isInteger() && second.isInteger())
        || (isUnpaddedString(first) && isUnpaddedString(second));
  }

  private static boolean isUnpaddedString(SqlType type) {
    return type == SqlType.TEXT || type == SqlType.VARCHAR;
  }

  private static boolean isAcceptedByPostgresql(SqlType child, SqlType parent) {
    return child.getCategory() == parent.getCategory()
        && switch (child.getCategory()) {
          case NUMERIC -> child.isInteger() || parent.isFloat();
          case STRING -> true;
          case DATETIME -> child != SqlType.TIME && parent != SqlType.TIME;
          default -> false;
        };
  }
}
