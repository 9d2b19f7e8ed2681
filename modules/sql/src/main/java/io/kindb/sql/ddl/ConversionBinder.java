package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one expression of a table rewrite over the old row's values, indexed by column id. Each
 * call of {@code nextval} becomes a slot.
 */
final class ConversionBinder {
  private final FunctionRegistry functions;
  private final String tableName;
  private final List<Column> sourceColumns;
  private final List<QualifiedName> sequenceNames = new ArrayList<>();

  ConversionBinder(FunctionRegistry functions, String tableName, List<Column> sourceColumns) {
    this.tableName = tableName;
    this.sourceColumns = sourceColumns;
    this.functions = functions;
  }

  /** Returns the value that {@code column} stores for {@code expression}. */
  BoundExpression bindAssignment(Column column, Expression expression) {
    BindingScope scope = this::bindNode;
    List<EnumType> enumTypes = Column.listEnumTypes(listTypedColumns(column));
    var binder =
        new ExpressionBinder(
            functions, ParameterTypes.createEmpty(), scope.withEnumTypes(() -> enumTypes));
    BoundExpression bound = binder.bind(expression);
    if (!ColumnTypes.isAssignable(bound.type(), column.type())) {
      throw createCastError(column, expression);
    }
    TypeCoercer coercer = binder.getCoercer();
    Domain domain = column.domain();
    return domain != null && column.isVisible() && readsValueOfDomain(expression, domain)
        ? coercer.testDomain(
            coercer.coerceToBaseType(bound, column), domain.selectValidatedChecks())
        : coercer.coerceToColumn(bound, column);
  }

  /** A value that already has {@code domain} need not satisfy its NOT VALID checks. */
  private boolean readsValueOfDomain(Expression expression, Domain domain) {
    return expression instanceof Expression.ColumnReference reference
        && sourceColumns.stream()
            .anyMatch(
                source ->
                    source.isVisible()
                        && source.name().equals(reference.name())
                        && source.domain() != null
                        && source.domain().id() == domain.id());
  }

  /** Returns the columns whose enum types an assignment to {@code column} can name. */
  List<Column> listTypedColumns(Column column) {
    return Stream.concat(Stream.of(column), sourceColumns.stream()).toList();
  }

  /** Returns the sequence of each slot. */
  List<QualifiedName> getSequenceNames() {
    return sequenceNames;
  }

  private @Nullable BoundExpression bindNode(Expression node) {
    if (node instanceof ColumnReference reference) {
      return StoredExpressions.bindColumn(tableName, sourceColumns, reference);
    }
    QualifiedName name = SequenceReferences.findSequenceName(node);
    if (name != null) {
      sequenceNames.add(name);
      return new BoundSlot(sequenceNames.size() - 1, SqlType.BIGINT, -1);
    }
    if (node instanceof FunctionCall call && call.name().name().equals("nextval")) {
      throw SqlException.createUnsupported("a computed sequence name in a table rewrite");
    }
    return null;
  }

  private static SqlException createCastError(Column column, Expression expression) {
    String typeName = SqlType.of(column.type()).getSqlName();
    boolean hasUsing = !expression.equals(new ColumnReference(null, column.name()));
    String message =
        "%scolumn \"%s\" cannot be cast automatically to type %s"
            .formatted(hasUsing ? "result of USING clause for " : "", column.name(), typeName);
    return new SqlException(SqlState.DATATYPE_MISMATCH, message)
        .withField(
            SqlException.Field.HINT,
            hasUsing
                ? "You might need to add an explicit cast."
                : "You might need to specify \"USING %s::%s\".".formatted(column.name(), typeName));
  }
}
