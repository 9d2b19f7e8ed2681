package io.kindb.sql.system;

import io.kindb.runtime.Promise;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.transaction.RowAccess;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A system relation that can be scanned on one event loop. */
public final class VirtualTable {
  private final RelationDefinition<?> definition;
  private final SystemSources sources;

  VirtualTable(RelationDefinition<?> definition, SystemSources sources) {
    this.definition = definition;
    this.sources = sources;
  }

  public QualifiedName getName() {
    return definition.getName();
  }

  public List<VirtualColumn> getColumns() {
    return definition.getColumns();
  }

  /** Returns whether the rows derive from the tables' data, and need {@link #streamRows}. */
  public boolean isStreamed() {
    return definition.isStreamed();
  }

  /**
   * Opens a scan whose calls yield the next rows, or an empty list at the end. It may omit the rows
   * with a value below {@code lowerBounds}, which are by column name.
   */
  public Supplier<Promise<List<@Nullable Object[]>>> streamRows(
      RowAccess rows, EvaluationContext context, Map<String, Long> lowerBounds) {
    return definition.streamRows(sources, rows, context, lowerBounds);
  }

  /**
   * Returns whether the rows derive from the statement's catalog, and need {@link #iterateRows}.
   */
  public boolean isDerivedFromCatalog() {
    return definition.isDerivedFromCatalog();
  }

  /** Returns an iterator that computes each row when it is read. */
  public Iterator<@Nullable Object[]> iterateRows(EvaluationContext context) {
    return definition.iterateRows(context);
  }

  /** Returns whether {@link #findRows} accepts the column, in which few rows share a value. */
  public boolean isKeyColumn(int columnIndex) {
    return definition.isKeyColumn(columnIndex);
  }

  /** Returns the rows with one of {@code keys} in a column. Each is computed when it is read. */
  public List<@Nullable Object[]> findRows(
      EvaluationContext context, int columnIndex, List<Object> keys) {
    return definition.findRows(context, columnIndex, keys);
  }

  /** Yields all rows, with values in the order of {@link #getColumns}. */
  public Promise<List<@Nullable Object[]>> readRows(EvaluationContext context) {
    return Promise.start(() -> definition.readRows(sources, context));
  }
}
