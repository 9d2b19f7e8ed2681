package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.View;
import io.kindb.sql.ast.Query;
import io.kindb.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Plans each reference of one statement to a view, as a derived table. */
final class ViewExpansion {
  /**
   * Bounds the stack of all passes over the plan, as the parser does for a statement's own text.
   */
  private static final int MAX_DEPTH = 200;

  /** What a view adds to the depth of its parentheses. */
  private static final int VIEW_DEPTH = 4;

  /** Views that each read another twice would take exponential time. */
  private static final int MAX_REFERENCE_COUNT = 1000;

  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*+'|\"[^\"]*+\"");

  /** The second planning of a statement finds its WITH items by identity. */
  private final Map<Integer, Query> queriesByViewId;

  private final Set<Integer> openViewIds = new HashSet<>(0);
  private int depth;
  private int referenceCount;

  ViewExpansion(Map<Integer, Query> queriesByViewId) {
    this.queriesByViewId = queriesByViewId;
  }

  ViewExpansion copyForReplanning() {
    return new ViewExpansion(queriesByViewId);
  }

  boolean isExpanding() {
    return depth > 0;
  }

  BoundQuery planReference(BindContext context, View view) {
    if (!openViewIds.add(view.id())) {
      throw SqlException.createUnsupported(
          "the view \"%s\" that reads itself".formatted(view.name()));
    }
    int addedDepth = VIEW_DEPTH + computeParenthesisDepth(view.definition());
    depth += addedDepth;
    if (depth > MAX_DEPTH || ++referenceCount > MAX_REFERENCE_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the views of a statement exceed %d levels or %d references"
              .formatted(MAX_DEPTH, MAX_REFERENCE_COUNT));
    }
    try {
      Query query =
          queriesByViewId.computeIfAbsent(
              view.id(), _ -> SqlParser.parseStoredQuery(view.definition()));
      BoundQuery plan =
          QueryBinder.planQuery(Environment.createRoot(context), query)
              .resolveUnknownTypes(context);
      var columns = new ArrayList<OutputColumn>();
      for (OutputColumn column : plan.columns()) {
        checkColumnType(view, view.attributes().get(columns.size()), column);
        columns.add(
            new OutputColumn(
                view.attributes().get(columns.size()).name(),
                column.value(),
                view.id(),
                view.id(),
                columns.size() + 1,
                column.dropsModifier(),
                column.domain()));
      }
      return new BoundQuery(plan.root(), columns);
    } finally {
      depth -= addedDepth;
      openViewIds.remove(view.id());
    }
  }

  /** Release 0.4.0 let the columns of a function's table change under a view. */
  private static void checkColumnType(View view, View.Attribute attribute, OutputColumn column) {
    if (column.type().getOid() != attribute.typeOid()) {
      throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" of view \"%s\" would change its type to %s"
                  .formatted(attribute.name(), view.name(), column.type().getSqlName()))
          .withField(SqlException.Field.HINT, "Drop the view and create it again.");
    }
  }

  private static int computeParenthesisDepth(String definition) {
    int currentDepth = 0;
    int maxDepth = 0;
    String text = QUOTED_TEXT.matcher(definition).replaceAll("");
    for (int index = 0; index < text.length(); index++) {
      currentDepth += text.charAt(index) == '(' ? 1 : text.charAt(index) == ')' ? -1 : 0;
      maxDepth = Math.max(maxDepth, currentDepth);
    }
    return maxDepth;
  }
}
