package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.AlterAction.SetType;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Binds ALTER COLUMN ... TYPE. It rewrites the table unless every stored value stays as it is. */
final class TypeChangeCommand {
  private final CatalogDraft draft;
  private final StoredExpressions expressions;
  private final ConversionBuilder conversion;
  private final int tableId;

  TypeChangeCommand(
      CatalogDraft draft, StoredExpressions expressions, ConversionBuilder conversion) {
    this.draft = draft;
    this.expressions = expressions;
    this.conversion = conversion;
    tableId = conversion.getSource().id();
  }

  void changeType(SetType action) {
    Column column = ColumnCommands.resolveColumn(draft.getTable(tableId), action.columnName());
    if (!column.type().equals(conversion.getSource().columns().get(column.id()).type())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of column \"%s\" twice".formatted(column.name()));
    }
    ColumnType newType = ColumnTypes.resolveType(action.type());
    if (column.identity() != Column.Identity.NONE) {
      ColumnTypes.checkIdentityType(newType);
      new SequenceCommands(draft).changeSequenceType(column.sequenceId(), newType.dataType());
    }
    draft.editColumn(tableId, column.id(), builder -> builder.type = newType);
    var reference = new ColumnReference(null, column.name());
    Expression using = Objects.requireNonNullElse(action.using(), reference);
    boolean keepsValues =
        (using.equals(reference) || using.equals(new Cast(reference, action.type())))
            && ColumnTypes.keepsValues(column.type(), newType);
    if (!keepsValues) {
      // The rewrite stores a value in every row.
      draft.editColumn(tableId, column.id(), builder -> builder.missingValue = null);
      conversion.assignColumn(draft.getTable(tableId).columns().get(column.id()), using);
      String defaultText = convertDefault(column, newType);
      draft.editColumn(tableId, column.id(), builder -> builder.defaultExpression = defaultText);
    }
  }

  /** As in PostgreSQL, USING does not apply to the default, and a literal has the previous type. */
  private @Nullable String convertDefault(Column column, ColumnType newType) {
    String text = column.defaultExpression();
    if (text == null) {
      return null;
    }
    Expression expression = SqlParser.parseExpression(text);
    SqlType type = expressions.resolveDefaultType(expression);
    if (type == SqlType.UNKNOWN) {
      type = SqlType.of(column.type().dataType());
      text =
          StoredExpressions.formatText(
              new Cast(expression, TypeName.of(type.getInternalName())), node -> node);
    }
    if (!ColumnTypes.isAssignable(type, newType)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "default for column \"%s\" cannot be cast automatically to type %s"
              .formatted(column.name(), newType.dataType().getSqlName()));
    }
    return text;
  }
}
