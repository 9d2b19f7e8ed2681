package io.kindb.cli.importer;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.cli.client.CommandException;
import io.kindb.sql.pgoutput.PgOutputMessage;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.bulk.RowEdit;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the changes of one source table, as a Relation message describes it, to {@link
 * RowEdit}s.
 */
final class RelationMapping {
  private record Field(int columnId, ModifiedType type, TypeCodec codec) {}

  private final TableSchema table;
  private final List<Field> fields = new ArrayList<>();
  private final List<Integer> identityColumnIds = new ArrayList<>();

  RelationMapping(PgOutputMessage.Relation relation, TableSchema table) {
    this.table = table;
    List<Column> columns =
        table.getTable().columns().stream().filter(Column::isTransferred).toList();
    List<String> names =
        relation.attributes().stream().map(PgOutputMessage.Attribute::name).toList();
    if (!names.equals(columns.stream().map(Column::name).toList())) {
      throw new CommandException(
          "the source's schema has changed: table %s.%s was written with the columns %s",
          relation.schemaName(), relation.name(), names);
    }
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      ModifiedType type = ModifiedType.of(column.type());
      fields.add(new Field(column.id(), type, TypeCodec.of(type.type())));
      if (relation.attributes().get(index).isIdentity()) {
        identityColumnIds.add(column.id());
      }
    }
  }

  boolean hasSameIdentity(RelationMapping other) {
    return identityColumnIds.equals(other.identityColumnIds);
  }

  RowEdit convertChange(PgOutputMessage.Change change) {
    @Nullable Object @Nullable [] newValues = convertTuple(change.newTuple());
    @Nullable Object @Nullable [] oldValues = convertTuple(change.oldTuple());
    return new RowEdit(
        table,
        identityColumnIds,
        oldValues == null && change.operation() == PgOutputMessage.Operation.UPDATE
            ? newValues
            : oldValues,
        newValues);
  }

  private @Nullable Object @Nullable [] convertTuple(@Nullable Object @Nullable [] tuple) {
    if (tuple == null) {
      return null;
    }
    @Nullable Object[] values = new Object[table.getTable().columns().size()];
    Arrays.fill(values, RowEdit.UNCHANGED);
    for (int index = 0; index < tuple.length; index++) {
      Field field = fields.get(index);
      if (tuple[index] instanceof String text) {
        values[field.columnId] = parseValue(field, text);
      } else if (tuple[index] == null) {
        values[field.columnId] = null;
      }
    }
    return values;
  }

  private Object parseValue(Field field, String text) {
    try {
      return field.type.applyModifier(field.codec.parseText(text, ZoneOffset.UTC), false);
    } catch (SqlException exception) {
      throw new CommandException(
          "column %s.%s cannot take a value of the source: %s",
          table.getTable().name(),
          table.getTable().columns().get(field.columnId).name(),
          exception.getMessage());
    }
  }
}
