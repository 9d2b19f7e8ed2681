package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression.FunctionCall.Window;
import io.kindb.sql.ast.Query;
import java.util.HashMap;
import java.util.Map;

/** The WINDOW clause of one query block. */
final class NamedWindows {
  private final Map<String, Window> windowsByName = new HashMap<>();

  void defineWindow(Query.NamedWindow window) {
    if (windowsByName.put(window.name(), resolveWindow(window.definition())) != null) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR, "window \"" + window.name() + "\" is already defined");
    }
  }

  /** Returns {@code window} with the clauses of the window that it extends. */
  Window resolveWindow(Window window) {
    if (window.baseName() == null) {
      return window;
    }
    Window base = windowsByName.get(window.baseName());
    if (base == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "window \"" + window.baseName() + "\" does not exist");
    }
    boolean addsOrder = !window.orderBy().isEmpty();
    if (!window.partitionBy().isEmpty()
        || (addsOrder && !base.orderBy().isEmpty())
        || (base.frame() != null && (addsOrder || window.frame() != null))) {
      throw new SqlException(
          SqlState.WINDOWING_ERROR,
          "cannot override a clause of window \"" + window.baseName() + "\"");
    }
    return new Window(
        null,
        base.partitionBy(),
        addsOrder ? window.orderBy() : base.orderBy(),
        window.frame() != null ? window.frame() : base.frame());
  }
}
