package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Domain;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.AlterAction.SetType;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.BinaryOperation;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.Expression.FunctionCall;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds ALTER COLUMN ... TYPE. It rewrites the table unless every stored value stays as it is. */
final class TypeChangeCommand {
  /** Their result for one integer depends on the width of its type. */
  private static final Set<String> WIDTH_DEPENDENT_CALLS =
      Set.of("<<", ">>", "to_hex", "pg_typeof");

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
    ColumnType newType = ColumnTypes.resolveType(draft, action.type());
    Domain newDomain = UserTypes.findDomain(draft::getCatalog, draft.getScope(), action.type());
    if (column.identity() != Column.Identity.NONE) {
      ColumnTypes.checkIdentityType(newType, newDomain);
      new SequenceCommands(draft).changeSequenceType(column.sequenceId(), newType.dataType());
    }
    draft.editColumn(
        tableId,
        column.id(),
        builder -> {
          builder.type = newType;
          builder.domain = newDomain;
        });
    List<CheckConstraint> checks =
        draft.getTable(tableId).checks().stream()
            .filter(
                check ->
                    SqlType.of(newType) != SqlType.of(column.type())
                        && check.columnIds().contains(column.id()))
            .toList();
    checks.forEach(this::addImplicitCasts);
    // An expression's result may depend on the type, and only a rewrite builds its index again.
    boolean changesIndex =
        SqlType.of(newType) != SqlType.of(column.type()) && isReadByIndexExpression(column);
    if (changesIndex) {
      draft.editTable(
          tableId, builder -> builder.mapIndexTexts(column.id(), this::formatWithCasts));
    }
    var reference = new ColumnReference(null, column.name());
    Expression using =
        UserTypes.qualifyCasts(draft, Objects.requireNonNullElse(action.using(), reference));
    Expression uncast =
        using instanceof Cast cast
                && cast.type()
                    .namesSameType(
                        UserTypes.qualifyName(draft::getCatalog, draft.getScope(), action.type()))
            ? cast.operand()
            : null;
    boolean keepsValues =
        (using.equals(reference) || reference.equals(uncast))
            && ColumnTypes.keepsValues(column.type(), newType)
            && (newDomain == null
                || !newDomain.hasConstraints()
                || newDomain.equals(column.domain()));
    GeneratedColumns.checkTypeChange(
        draft.getTable(tableId), column, keepsValues && newDomain == null);
    if (!keepsValues
        || changesIndex
        || checks.stream().anyMatch(TypeChangeCommand::dependsOnWidth)) {
      // The rewrite stores a value in every row.
      draft.editColumn(tableId, column.id(), builder -> builder.missingValue = null);
      // The conversion tests the column's domain itself, and can name none.
      Expression value =
          newDomain != null && uncast != null
              ? new Cast(uncast, ModifiedType.of(newType).toTypeName())
              : using;
      conversion.assignColumn(draft.getTable(tableId).columns().get(column.id()), value);
      String defaultText = convertDefault(column, newType);
      draft.editColumn(tableId, column.id(), builder -> builder.defaultExpression = defaultText);
    }
    // PostgreSQL reports a missing cast before a dependent view.
    ViewCommands.checkColumnUnused(draft, draft.getTable(tableId), column);
  }

  private void addImplicitCasts(CheckConstraint check) {
    String text = formatWithCasts(check.expression());
    draft.editTable(
        tableId, builder -> builder.replaceCheck(check, check.name(), text, check.validated()));
  }

  private String formatWithCasts(String text) {
    return expressions.formatCheckWithCasts(
        conversion.getSource(), SqlParser.parseExpression(text));
  }

  private boolean isReadByIndexExpression(Column column) {
    return draft.getTable(tableId).indexes().stream()
        .flatMap(index -> Stream.ofNullable(index.expressions()))
        .flatMap(index -> index.listComputedTexts().stream())
        .anyMatch(
            text ->
                StoredExpressions.listColumnNames(SqlParser.parseExpression(text))
                    .contains(column.name()));
  }

  /** Only a rewrite validates such a CHECK again. */
  private static boolean dependsOnWidth(CheckConstraint check) {
    return StoredExpressions.streamNodes(SqlParser.parseExpression(check.expression()))
        .anyMatch(
            node ->
                switch (node) {
                  case BinaryOperation operation ->
                      WIDTH_DEPENDENT_CALLS.contains(operation.operator());
                  case FunctionCall call -> WIDTH_DEPENDENT_CALLS.contains(call.name().name());
                  default -> false;
                });
  }

  /** As in PostgreSQL, USING does not apply to the default, and a literal has the previous type. */
  private @Nullable String convertDefault(Column column, ColumnType newType) {
    String text = column.defaultExpression();
    if (text == null) {
      return null;
    }
    Expression expression = SqlParser.parseExpression(text);
    SqlType type = expressions.resolveDefaultType(column, expression);
    if (type == SqlType.UNKNOWN) {
      type = SqlType.of(column.type());
      text =
          StoredExpressions.formatText(
              new Cast(expression, ModifiedType.createTypeName(type)), node -> node);
    }
    if (!ColumnTypes.isAssignable(type, newType)) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "default for column \"%s\" cannot be cast automatically to type %s"
              .formatted(column.name(), SqlType.of(newType).getSqlName()));
    }
    if (column.type().enumType() != null && !newType.usesEnum(column.type().enumType().id())) {
      draft.checkFeature(
          ClusterFeature.ENUM_DEFAULTS, "a default of another type than its column's");
    }
    return text;
  }
}
