package io.kindb.sql.system;

import io.kindb.runtime.Promise;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.EvaluationContext;
import java.util.List;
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

  /** Yields all rows, with values in the order of {@link #getColumns}. */
  public Promise<List<@Nullable Object[]>> readRows(EvaluationContext context) {
    return Promise.start(() -> definition.readRows(sources, context));
  }
}
