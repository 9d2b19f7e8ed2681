package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Comment;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Role;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that definitions take on a node, with their encoded copies. */
public final class CatalogSizes {
  private static final int ELEMENT_BYTES = 128;
  private static final int LABEL_BYTES = 96;

  /** The decoded value, and its copies while an image or a checkpoint is encoded. */
  private static final long BYTES_PER_CONTENT_BYTE = 4;

  private CatalogSizes() {}

  public static long estimateCatalogBytes(Catalog catalog) {
    return estimateDeltaBytes(
        new CatalogDelta(
            catalog.nextId(),
            catalog.tables(),
            catalog.foreignKeys(),
            catalog.sequences(),
            List.of(),
            catalog.objects()));
  }

  public static long estimateDeltaBytes(CatalogDelta delta) {
    return sumSizes(delta.tables(), CatalogSizes::estimateTableBytes)
        + sumSizes(delta.foreignKeys(), key -> estimateElementBytes(key.name()))
        + sumSizes(delta.sequences(), sequence -> estimateElementBytes(sequence.name()))
        + sumSizes(delta.objects(), CatalogSizes::estimateObjectBytes);
  }

  /** A repeated list of columns is decoded to one object, so only its content counts again. */
  public static long estimateJobBytes(List<RolloutStep> steps, List<CatalogDelta> rollback) {
    var deltas = new ArrayList<>(rollback);
    for (RolloutStep step : steps) {
      deltas.add(step.delta());
      deltas.addAll(step.rollback());
    }
    var columnLists = new HashSet<List<Column>>();
    long repeatedColumnCount =
        deltas.stream()
            .flatMap(delta -> delta.tables().stream())
            .map(Table::columns)
            .filter(columns -> !columnLists.add(columns))
            .mapToLong(List::size)
            .sum();
    return sumSizes(deltas, CatalogSizes::estimateDeltaBytes) - ELEMENT_BYTES * repeatedColumnCount;
  }

  private static long estimateTableBytes(Table table) {
    return estimateElementBytes(table.name())
        + estimateElementBytes(table.primaryKeyName())
        + sumSizes(table.columns(), CatalogSizes::estimateColumnBytes)
        + sumSizes(table.indexes(), CatalogSizes::estimateIndexBytes)
        + sumSizes(
            table.checks(),
            check -> estimateElementBytes(check.name()) + estimateTextBytes(check.expression()));
  }

  private static long estimateColumnBytes(Column column) {
    byte[] missingValue = column.missingValue();
    return estimateElementBytes(column.name())
        + estimateTypeBytes(column.type())
        + estimateTextBytes(column.defaultExpression())
        + (column.generation() == null ? 0 : estimateElementBytes(column.generation().expression()))
        + (column.domain() == null ? 0 : estimateObjectBytes(column.domain()))
        + (missingValue == null ? 0 : BYTES_PER_CONTENT_BYTE * missingValue.length);
  }

  private static long estimateIndexBytes(Index index) {
    IndexExpressions expressions = index.expressions();
    long expressionBytes =
        expressions == null
            ? 0
            : sumSizes(expressions.columns(), CatalogSizes::estimateColumnBytes)
                + sumSizes(
                    expressions.keys(),
                    key -> estimateElementBytes(key.text()) + estimateTypeBytes(key.type()))
                + estimateTextBytes(expressions.predicate());
    return estimateElementBytes(index.name()) + expressionBytes;
  }

  /** Each use of an enum holds a copy of its labels. */
  private static long estimateTypeBytes(ColumnType type) {
    return type.enumType() == null ? 0 : estimateObjectBytes(type.enumType());
  }

  private static long estimateObjectBytes(CatalogObject object) {
    return switch (object) {
      case EnumType type ->
          ELEMENT_BYTES
              + sumSizes(type.labels(), label -> LABEL_BYTES + estimateTextBytes(label.text()));
      case View view ->
          ELEMENT_BYTES
              + estimateTextBytes(view.definition())
              + sumSizes(view.attributes(), attribute -> estimateElementBytes(attribute.name()))
              + sumSizes(
                  view.dependencies(), dependency -> estimateElementBytes(dependency.name()));
      case Domain domain ->
          ELEMENT_BYTES
              + estimateTextBytes(domain.defaultExpression())
              + sumSizes(domain.checks(), check -> estimateElementBytes(check.expression()));
      case Routine routine ->
          ELEMENT_BYTES
              + estimateTextBytes(routine.body())
              + sumSizes(routine.parameters(), parameter -> estimateElementBytes(parameter.name()))
              + sumSizes(routine.calledNames(), name -> estimateTextBytes(name));
      case Role role ->
          ELEMENT_BYTES
              + estimateTextBytes(role.scramSecret())
              + sumSizes(
                  role.grants(), grant -> LABEL_BYTES + estimateTextBytes(grant.relationName()));
      case Comment comment -> estimateElementBytes(comment.text());
      default -> ELEMENT_BYTES;
    };
  }

  private static long estimateElementBytes(String text) {
    return ELEMENT_BYTES + estimateTextBytes(text);
  }

  private static long estimateTextBytes(@Nullable String text) {
    return text == null ? 0 : BYTES_PER_CONTENT_BYTE * text.getBytes(StandardCharsets.UTF_8).length;
  }

  private static <T> long sumSizes(List<T> elements, ToLongFunction<T> sizeFunction) {
    return elements.stream().mapToLong(sizeFunction).sum();
  }
}
