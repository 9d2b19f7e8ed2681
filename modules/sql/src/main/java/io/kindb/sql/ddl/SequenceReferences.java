package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds and rewrites the calls {@code nextval('name')} in column defaults. */
final class SequenceReferences {
  private static final QualifiedName NEXTVAL = QualifiedName.of("nextval");
  private static final TypeName REGCLASS = TypeName.of("regclass");

  private SequenceReferences() {}

  /** Returns the call in the form in which defaults store it. */
  static Expression createNextValueCall(String sequenceName) {
    var name = new Literal(Literal.Kind.STRING, Identifiers.quoteIdentifier(sequenceName));
    return FunctionCall.of(NEXTVAL.name(), List.of(new Cast(name, REGCLASS)));
  }

  /** Returns the sequence's name if {@code node} is a call of nextval with a constant. */
  static @Nullable QualifiedName findSequenceName(Expression node) {
    if (!(node instanceof FunctionCall call)
        || !call.name().equals(NEXTVAL)
        || call.arguments().size() != 1) {
      return null;
    }
    Expression argument = call.arguments().getFirst();
    while (argument instanceof Cast cast) {
      argument = cast.operand();
    }
    return argument instanceof Literal literal && literal.kind() == Literal.Kind.STRING
        ? Identifiers.parseQualifiedName(literal.text())
        : null;
  }

  /** Returns the stored form of {@code node} if it is a call of nextval, and otherwise the node. */
  static Expression normalizeCall(Expression node) {
    QualifiedName name = findSequenceName(node);
    return name == null ? node : createNextValueCall(name.name());
  }

  /** Returns the columns whose defaults take values from the sequence. */
  static List<TableColumn> listDependentColumns(Catalog catalog, String sequenceName) {
    Expression call = createNextValueCall(sequenceName);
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
}
