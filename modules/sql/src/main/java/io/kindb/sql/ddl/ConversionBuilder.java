package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.Generation;
import io.kindb.catalog.Index;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Collects the new column values for which one ALTER TABLE must rewrite its table. */
final class ConversionBuilder {
  private final CatalogDraft draft;
  private final FunctionRegistry functions;
  private final EvaluationContext context;
  private final Table source;
  private final List<RowConversion.Assignment> assignments = new ArrayList<>();

  /** {@code source} is the table before the statement, which is what every expression reads. */
  ConversionBuilder(
      CatalogDraft draft, FunctionRegistry functions, EvaluationContext context, Table source) {
    this.draft = draft;
    this.functions = functions;
    this.context = context;
    this.source = source;
  }

  Table getSource() {
    return source;
  }

  /** Gives {@code column} the value of {@code expression}, in place of any earlier assignment. */
  void assignColumn(Column column, Expression expression) {
    var binder = new ConversionBinder(functions, source.name(), source.columns());
    StoredExpressions.checkStorable(draft, expression, binder.listTypedColumns(column));
    BoundExpression bound = binder.bindAssignment(column, expression);
    List<Sequence> sequences =
        binder.getSequenceNames().stream().map(draft::resolveSequence).toList();
    String text =
        StoredExpressions.formatText(
            expression,
            node ->
                node instanceof ColumnReference reference
                    ? new ColumnReference(null, reference.name())
                    : node);
    assignments.removeIf(assignment -> assignment.columnId() == column.id());
    assignments.add(
        new RowConversion.Assignment(
            column.id(), text, sequences, sequences.isEmpty() && !bound.isVolatile()));
  }

  /** Evaluates the default of the new {@code column} for each row. */
  void assignDefault(Column column) {
    String text = column.findEffectiveDefault();
    assignColumn(
        column, text == null ? Expression.Literal.NULL : SequenceReferences.parseDefault(text));
  }

  /** Computes the new generated {@code column} for each row. */
  void assignGeneration(Column column, Generation generation) {
    for (int inputId : generation.listInputIds()) {
      if (inputId >= source.columns().size()
          || assignments.stream().anyMatch(assignment -> assignment.columnId() == inputId)
          || !source
              .columns()
              .get(inputId)
              .type()
              .equals(draft.getTable(source.id()).columns().get(inputId).type())) {
        throw SqlException.createUnsupported(
            "adding a generated column in the statement that adds or converts one of its inputs");
      }
    }
    assignColumn(column, SqlParser.parseExpression(generation.expression()));
  }

  /**
   * Checks the table's constraints against the new types of its columns, and adds the conversion to
   * the draft.
   *
   * @throws SqlException if a constraint does not fit the new type
   */
  void completeConversion() {
    Table table = draft.getTable(source.id());
    for (CheckConstraint check : table.checks()) {
      // A widened column has no assignment, but its operators may not exist for the new type.
      Expression condition = SqlParser.parseExpression(check.expression());
      StoredExpressions.checkStorable(
          draft, condition, StoredExpressions.listColumns(table, condition));
      StoredExpressions.bindCheck(functions, table, condition);
    }
    Stream.concat(
            table.primaryKeyColumnIds().stream(),
            table.indexes().stream()
                .filter(Index::isPlain)
                .flatMap(index -> index.columnIds().stream()))
        .forEach(id -> ColumnTypes.checkKeyType(table.columns().get(id).type()));
    if (assignments.isEmpty()) {
      return;
    }
    var conversion =
        new RowConversion(
            source.columns(),
            List.copyOf(assignments),
            new RowConversion.SessionValues(
                context.getTimeZone().getId(),
                context.getTransactionStartMicros(),
                context.getStatementStartMicros(),
                context.getUserName(),
                context.getDatabaseName()));
    draft.getForeignKeys().stream()
        .filter(key -> key.childTableId() == table.id() || key.parentTableId() == table.id())
        .forEach(
            key ->
                ColumnTypes.checkReferences(
                    key, draft.getTable(key.childTableId()), draft.getTable(key.parentTableId())));
    draft.putConversion(source.id(), conversion);
  }
}
