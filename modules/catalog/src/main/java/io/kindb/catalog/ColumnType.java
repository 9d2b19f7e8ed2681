package io.kindb.catalog;

import io.kindb.runtime.Since;
import org.jspecify.annotations.Nullable;

/**
 * A type with its modifier, which is encoded as PostgreSQL's {@code atttypmod} and -1 if absent.
 *
 * @param enumType for an enum or an array of one, a copy of its definition in the catalog. A table
 *     is thus self-contained, and a change of the enum is a change of the table.
 */
public record ColumnType(DataType dataType, int modifier, @Since(3) @Nullable EnumType enumType) {
  public ColumnType(DataType dataType, int modifier) {
    this(dataType, modifier, null);
  }

  public static ColumnType of(DataType dataType) {
    return new ColumnType(dataType, -1);
  }

  public boolean usesEnum(int enumTypeId) {
    return enumType != null && enumType.id() == enumTypeId;
  }

  public ColumnType withEnumType(EnumType newType) {
    return new ColumnType(dataType, modifier, newType);
  }
}
