package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds and rewrites the calls {@code nextval('name')} in column defaults. */
public final class SequenceReferences {
  private static final QualifiedName NEXTVAL = QualifiedName.of("nextval");
  static final TypeName REGCLASS = TypeName.of("regclass");

  private SequenceReferences() {}

  /** Returns the call in the form in which defaults store it. */
  static Expression createNextValueCall(Sequence sequence) {
    return createNextValueCall(CatalogRelation.formatName(sequence.namespace(), sequence.name()));
  }

  /**
   * Parses a stored default. Its unqualified sequences are in {@code public}, whatever the search
   * path.
   */
  public static Expression parseDefault(String text) {
    Expression expression = SqlParser.parseExpression(text);
    return text.contains(NEXTVAL.name())
        ? SqlParser.parseExpression(
            SqlFormatter.formatExpression(expression, SequenceReferences::qualifyCall))
        : expression;
  }

  private static Expression qualifyCall(Expression node) {
    QualifiedName name = findSequenceName(node);
    return name == null || name.schema() != null
        ? node
        : createNextValueCall(
            NamespaceKey.PUBLIC_NAME + "." + Identifiers.quoteIdentifier(name.name()));
  }

  private static Expression createNextValueCall(String nameText) {
    var name = new Literal(Literal.Kind.STRING, nameText);
    return FunctionCall.of(NEXTVAL.name(), List.of(new Cast(name, REGCLASS)));
  }

  static boolean isNextValueCall(Expression node) {
    return node instanceof FunctionCall call
        && call.name().equals(NEXTVAL)
        && call.arguments().size() == 1;
  }

  /**
   * Returns the sequence's name if {@code node} is a call of nextval with a {@code regclass}
   * constant. A name that is given as {@code text} is resolved at each call, and creates no
   * dependency.
   */
  static @Nullable QualifiedName findSequenceName(Expression node) {
    if (!isNextValueCall(node)) {
      return null;
    }
    Expression argument = ((FunctionCall) node).arguments().getFirst();
    if (argument instanceof Cast cast && cast.type().equals(REGCLASS)) {
      argument = cast.operand();
    }
    return argument instanceof Literal literal && literal.kind() == Literal.Kind.STRING
        ? Identifiers.parseQualifiedName(literal.text())
        : null;
  }

  /** Returns the stored form of {@code node} if it is a call of nextval, and otherwise the node. */
  static Expression normalizeCall(CatalogDraft draft, Expression node) {
    QualifiedName name = findSequenceName(node);
    return name == null ? node : createNextValueCall(draft.resolveSequence(name));
  }

  /** Returns the columns whose defaults take values from the sequence. */
  static List<TableColumn> listDependentColumns(Catalog catalog, Sequence sequence) {
    Expression call = createNextValueCall(sequence);
    return TableColumn.streamColumns(catalog)
        .filter(
            candidate -> {
              String text = candidate.column().defaultExpression();
              return text != null
                  && StoredExpressions.streamNodes(SqlParser.parseExpression(text))
                      .anyMatch(call::equals);
            })
        .toList();
  }

  /**
   * Locks each table in which a column stops drawing from its sequence. The block may continue the
   * counter in another sequence, which would repeat the values that other sessions draw until it
   * commits.
   */
  static void lockDetachedTables(CatalogDraft draft) {
    for (Table base : draft.getBase().tables()) {
      Table table = draft.findTable(base.id());
      if (table != null
          && base.columns().stream()
              .anyMatch(column -> losesSequence(column, table.columns().get(column.id())))) {
        draft.lockTable(table.id());
      }
    }
  }

  private static boolean losesSequence(Column base, Column column) {
    if (!column.isVisible()) {
      return false;
    }
    String text = base.defaultExpression();
    return base.identity() != Column.Identity.NONE
        ? column.identity() == Column.Identity.NONE
        : text != null
            && !text.equals(column.defaultExpression())
            && StoredExpressions.streamNodes(parseDefault(text))
                .anyMatch(
                    node ->
                        node instanceof Expression.FunctionCall call
                            && call.name().name().equals("nextval"));
  }
}
