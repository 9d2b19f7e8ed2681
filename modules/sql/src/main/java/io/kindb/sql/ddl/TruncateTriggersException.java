package io.kindb.sql.ddl;

import io.kindb.runtime.OperationalFailure;
import io.kindb.sql.ast.QualifiedName;
import java.util.List;

/** Ends a TRUNCATE before any effect, so that its session runs it again between its triggers. */
public final class TruncateTriggersException extends RuntimeException
    implements OperationalFailure {
  private static final long serialVersionUID = 1;

  private final transient List<QualifiedName> tableNames;

  TruncateTriggersException(List<QualifiedName> tableNames) {
    super(null, null, false, false);
    this.tableNames = tableNames;
  }

  /** Returns all truncated tables with their schemas, in the order of their triggers. */
  public List<QualifiedName> getTableNames() {
    return tableNames;
  }
}
