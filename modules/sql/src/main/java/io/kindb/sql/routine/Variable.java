package io.kindb.sql.routine;

import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A variable of a function. Values are never changed in place. */
final class Variable {
  final String name;
  boolean isConstant;
  boolean isNotNull;

  /** Whether the variable takes the type of each row that it is assigned. */
  private final boolean isAnyRow;

  private @Nullable ModifiedType type;

  /** For a row of a table or of a result, the types of its fields with their modifiers. */
  private List<ModifiedType> fieldTypes = List.of();

  /** For a row of a table, the columns of its fields. */
  private List<Column> columns = List.of();

  /** That of the column whose type this variable has copied. */
  private @Nullable Domain domain;

  private @Nullable Object value;
  private long sizeBytes;
  private @Nullable Set<Integer> assignedFields;

  /** For a {@code record}, the {@link Evaluator.Value#fieldDomains} of its value. */
  private @Nullable IntFunction<@Nullable Domain> recordDomains;

  /** Without a {@code type}, it is a {@code record}. */
  Variable(String name, @Nullable ModifiedType type, @Nullable Object value) {
    this.name = name;
    this.type = type;
    this.value = value;
    isAnyRow = type == null;
  }

  static Variable create(String name, SqlType type, @Nullable Object value) {
    return new Variable(name, type == SqlType.RECORD ? null : new ModifiedType(type, -1), value);
  }

  /**
   * Creates a variable for the visible columns of {@code table}. {@code values} are indexed by
   * column id.
   */
  static Variable createRow(String name, Table table, @Nullable Object @Nullable [] values) {
    List<Column> columns = table.columns().stream().filter(Column::isVisible).toList();
    Variable variable =
        create(
            name,
            RoutineTypes.createRowType(table),
            values == null ? null : columns.stream().map(column -> values[column.id()]).toArray());
    variable.fieldTypes = columns.stream().map(column -> ModifiedType.of(column.type())).toList();
    variable.columns = columns;
    variable.assignedFields = values == null ? null : Set.of();
    return variable;
  }

  /** Returns a variable without a value, of this one's type. */
  Variable copyType(String newName) {
    var copy = new Variable(newName, isAnyRow ? null : type, null);
    copy.fieldTypes = fieldTypes;
    copy.columns = columns;
    copy.domain = domain;
    return copy;
  }

  /** Returns a variable without a value, of the type of one field. */
  Variable copyFieldType(String newName, int index) {
    var copy = new Variable(newName, getFieldType(index), null);
    copy.domain = findFieldDomain(index);
    return copy;
  }

  /** Follows the assignment of a result's row. Only a {@code record} takes the types. */
  void adoptFieldTypes(List<ModifiedType> resultTypes) {
    if (isAnyRow) {
      fieldTypes = resultTypes;
    }
  }

  private @Nullable Domain findFieldDomain(int index) {
    return columns.isEmpty() ? null : columns.get(index).domain();
  }

  SqlType getType() {
    return getModifiedType().type();
  }

  ModifiedType getModifiedType() {
    if (type == null) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "record \"%s\" is not assigned yet".formatted(name));
    }
    return type;
  }

  boolean isRow() {
    return type == null || type.type().isRow();
  }

  Evaluator.Value describeValue() {
    return new Evaluator.Value(
        getType(), value, assignedFields, isAnyRow ? recordDomains : this::findFieldDomain);
  }

  @Nullable Object getValue() {
    return value;
  }

  /**
   * Converts {@code assigned} to this variable's type. Returns by how many bytes the value has
   * grown.
   */
  long assignValue(Evaluator.Value assigned, ValueConverter converter) {
    SqlType sourceType = assigned.type();
    Object newValue = assigned.value();
    assignedFields = assigned.assignedFields();
    if (isAnyRow && sourceType.isRow()) {
      fieldTypes = List.of();
      recordDomains = assigned.fieldDomains();
      type = new ModifiedType(sourceType, -1);
      return setValue(newValue);
    }
    if (!isRow()) {
      return setValue(converter.convertValue(newValue, sourceType, getModifiedType(), domain));
    }
    if (newValue == null) {
      return setValue(null);
    }
    if (!sourceType.isRow()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot assign non-composite value to the row variable \"%s\"".formatted(name));
    }
    // As in PostgreSQL, missing fields become NULL and surplus ones are ignored.
    @Nullable Object[] source = (Object[]) newValue;
    @Nullable Object[] fields = new Object[getType().getFields().size()];
    for (int index = 0; index < Math.min(fields.length, source.length); index++) {
      fields[index] =
          converter.convertValue(
              source[index],
              sourceType.getFields().get(index).type(),
              getFieldType(index),
              selectDomainTest(assigned, index, source[index]));
    }
    return setValue(fields);
  }

  /** Returns what a field of {@code row} is tested against. A value of the domain needs no test. */
  private @Nullable Domain selectDomainTest(
      Evaluator.Value row, int index, @Nullable Object field) {
    Domain target = findFieldDomain(index);
    if (target == null) {
      return null;
    }
    if (row.fieldDomains() != null) {
      Domain source = row.fieldDomains().apply(index);
      return source != null && source.id() == target.id() ? null : target;
    }
    if (row.type() != getType()) {
      return target;
    }
    // A row of equal names and types may be one of the table, which passes only these tests.
    return field == null ? null : target.selectValidatedChecks();
  }

  /** As {@link #assignValue}, for one field of a row. */
  long assignField(
      String fieldName, SqlType sourceType, @Nullable Object newValue, ValueConverter converter) {
    int index = getFieldIndex(fieldName);
    recordDomains = null;
    @Nullable Object[] fields =
        value == null ? new Object[getType().getFields().size()] : ((Object[]) value).clone();
    fields[index] =
        converter.convertValue(newValue, sourceType, getFieldType(index), findFieldDomain(index));
    if (assignedFields != null && !assignedFields.contains(index)) {
      assignedFields = new HashSet<>(assignedFields);
      assignedFields.add(index);
    }
    return setValue(fields);
  }

  /**
   * If the value is a trigger's OLD or NEW, or a copy of one, returns the indexes of the fields
   * that the trigger has assigned, even with equal values. Returns null for any other value.
   */
  @Nullable Set<Integer> findAssignedFields() {
    return assignedFields;
  }

  int getFieldIndex(String fieldName) {
    int index = getType().getFields().stream().map(SqlType.Field::name).toList().indexOf(fieldName);
    if (index < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "record \"%s\" has no field \"%s\"".formatted(name, fieldName));
    }
    return index;
  }

  private ModifiedType getFieldType(int index) {
    return fieldTypes.isEmpty()
        ? new ModifiedType(getType().getFields().get(index).type(), -1)
        : fieldTypes.get(index);
  }

  /** Returns the size of the assigned value. */
  long getSizeBytes() {
    return sizeBytes;
  }

  private long setValue(@Nullable Object newValue) {
    if (isConstant) {
      throw new SqlException(
          SqlState.ERROR_IN_ASSIGNMENT, "variable \"%s\" is declared CONSTANT".formatted(name));
    }
    if (newValue == null && isNotNull) {
      throw new SqlException(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "null value cannot be assigned to variable \"%s\" declared NOT NULL".formatted(name));
    }
    long previousBytes = sizeBytes;
    value = newValue;
    sizeBytes = HeapSizes.estimateValueBytes(newValue);
    return sizeBytes - previousBytes;
  }
}
