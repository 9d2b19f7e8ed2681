package io.kindb.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * The expression of a stored generated column.
 *
 * @param inputs the columns that the SQL text {@code expression} reads, with the names that it uses
 */
public record Generation(String expression, List<Input> inputs) {
  public record Input(int columnId, String name) {}

  public List<Integer> listInputIds() {
    return inputs.stream().map(Input::columnId).toList();
  }

  /**
   * Returns the form in which {@link IndexExpressions.Compiler} takes the value of {@code column}.
   */
  public IndexExpressions toKeyExpressions(Column column, List<Column> tableColumns) {
    // The column itself comes first, so that the text can name its enum type.
    var columns =
        new ArrayList<>(List.of(Column.createPlain(column.id(), column.name(), column.type())));
    inputs.forEach(
        input ->
            columns.add(
                Column.createPlain(
                    input.columnId, input.name, tableColumns.get(input.columnId).type())));
    return new IndexExpressions(
        columns,
        List.of(
            new IndexExpressions.Key(expression, IndexExpressions.GENERATED_VALUE, column.type())),
        null,
        IndexExpressions.SEMANTICS_VERSION);
  }
}
