package io.kindb.sql.system;

import io.kindb.catalog.Column;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.PendingDeleteKey;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Defines {@code kindb.doomed_keys}, from which a dump learns of its snapshot's unfinished
 * cascades.
 */
final class PendingDeleteKeyView {
  static final RelationDefinition<PendingDeleteKey> DEFINITION =
      RelationDefinition.defineStreamed(
              Namespace.KINDB,
              "doomed_keys",
              (_, rows, context, _) ->
                  rows.getReads().scanPendingDeleteKeys(context.getNameScope().databaseId()))
          .addColumn("constraint_oid", SqlType.OID, key -> key.edge().getForeignKey().id())
          .addComputedColumn("key", SqlType.TEXT_ARRAY, PendingDeleteKeyView::formatValues);

  private PendingDeleteKeyView() {}

  private static List<String> formatValues(PendingDeleteKey key, EvaluationContext context) {
    List<Column> columns = key.edge().getChild().getTable().columns();
    List<Integer> columnIds = key.edge().getForeignKey().childColumnIds();
    return IntStream.range(0, columnIds.size())
        .mapToObj(
            index ->
                context
                    .getOutputStyle()
                    .formatValue(
                        SqlType.of(columns.get(columnIds.get(index)).type()),
                        key.values().get(index)))
        .toList();
  }
}
