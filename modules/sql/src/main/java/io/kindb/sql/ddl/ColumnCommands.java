package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.AlterAction.AddIdentity;
import io.kindb.sql.ast.AlterAction.SetDefault;
import io.kindb.sql.ast.AlterAction.SetNotNull;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.SequenceOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds and alters the columns of one table. */
final class ColumnCommands {
  /** PostgreSQL's limit. Dropped columns count. */
  private static final int MAX_COLUMN_COUNT = 1600;

  private final CatalogDraft draft;
  private final StoredExpressions expressions;
  private final int tableId;

  ColumnCommands(CatalogDraft draft, StoredExpressions expressions, int tableId) {
    this.draft = draft;
    this.expressions = expressions;
    this.tableId = tableId;
  }

  /** Returns the column, or throws 42703. */
  static Column resolveColumn(Table table, String columnName) {
    Column column = table.findColumn(columnName);
    if (column == null) {
      throw TableColumn.createUndefinedError(table, columnName);
    }
    return column;
  }

  /** Returns the columns' ids, or throws 42703 with {@code errorFormat} applied to the name. */
  static List<Integer> resolveColumnIds(Table table, List<String> columnNames, String errorFormat) {
    List<Integer> columnIds = new ArrayList<>();
    for (String columnName : columnNames) {
      Column column = table.findColumn(columnName);
      if (column == null) {
        throw new SqlException(SqlState.UNDEFINED_COLUMN, errorFormat.formatted(columnName));
      }
      columnIds.add(column.id());
    }
    return List.copyOf(columnIds);
  }

  /** As {@link #resolveColumnIds}, for the columns of a key or an index. */
  static List<Integer> resolveKeyColumnIds(
      Table table, List<String> columnNames, String errorFormat) {
    List<Integer> columnIds = resolveColumnIds(table, columnNames, errorFormat);
    columnIds.forEach(id -> ColumnTypes.checkKeyType(table.columns().get(id).type()));
    return columnIds;
  }

  /** Appends a column to a table that is being created. */
  void defineColumn(ColumnDefinition definition) {
    TableColumn.refuseSystemName(definition.name());
    if (getTable().findColumn(definition.name()) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" specified more than once".formatted(definition.name()));
    }
    DataType serialType = ColumnTypes.findSerialType(definition.type());
    ColumnType type =
        serialType == null
            ? ColumnTypes.resolveType(draft, definition.type())
            : ColumnType.of(serialType);
    var column =
        new Column(
                getNextColumnId(),
                definition.name(),
                type,
                Boolean.TRUE.equals(definition.notNull()),
                null,
                null,
                Column.Identity.NONE,
                0,
                false,
                ElementState.PUBLIC)
            .withGenerationAndDomain(
                null,
                serialType == null
                    ? UserTypes.findDomain(draft::getCatalog, draft.getScope(), definition.type())
                    : null);
    draft.editTable(tableId, table -> table.columns.add(column));
    if (serialType != null) {
      checkSerialDefinition(definition);
      new SequenceCommands(draft).attachSequence(tableId, column, null, SequenceOptions.DEFAULTS);
    } else if (definition.identity() != null) {
      attachIdentity(column, definition.identity());
    } else {
      storeDefault(column, definition.defaultExpression());
    }
  }

  /** Appends a column to an existing table, and returns false if IF NOT EXISTS skipped it. */
  boolean addColumn(
      ColumnDefinition definition, boolean ifNotExists, ConversionBuilder conversion) {
    if (getTable().findColumn(definition.name()) != null) {
      draft.skipOrThrow(
          ifNotExists, TableColumn.createDuplicateError(getTable(), definition.name()));
      return false;
    }
    defineColumn(definition);
    new GeneratedColumns(draft, expressions, tableId).defineGenerations(List.of(definition));
    Column column = getTable().columns().getLast();
    if (column.generation() != null) {
      conversion.assignGeneration(column, column.generation());
    } else if (expressions.hasVolatileDefault(column)
        || (column.domain() != null && column.domain().hasConstraints())) {
      conversion.assignDefault(column);
    } else {
      byte[] missingValue = expressions.encodeMissingValue(column);
      draft.editColumn(tableId, column.id(), builder -> builder.missingValue = missingValue);
    }
    return true;
  }

  /** Gives a table without a primary key a random one, which spreads its rows over partitions. */
  Column addHiddenKey() {
    var column =
        new Column(
            getTable().columns().size(),
            "kindb_row_id",
            ColumnType.of(DataType.UUID),
            true,
            "gen_random_uuid()",
            null,
            Column.Identity.NONE,
            0,
            true,
            ElementState.PUBLIC);
    draft.editTable(
        tableId,
        table -> {
          table.columns.add(column);
          table.primaryKeyColumnIds = List.of(column.id());
        });
    return column;
  }

  void setNotNull(SetNotNull action) {
    Column column = resolveColumn(getTable(), action.columnName());
    if (!action.notNull()) {
      refuseIdentityColumn(column);
      if (getTable().primaryKeyColumnIds().contains(column.id())) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "column \"%s\" is in a primary key".formatted(column.name()));
      }
    }
    draft.editColumn(tableId, column.id(), builder -> builder.notNull = action.notNull());
  }

  void setDefault(SetDefault action) {
    Column column = resolveColumn(getTable(), action.columnName());
    if (column.generation() != null) {
      throw createColumnError(SqlState.SYNTAX_ERROR, column, "is a generated column");
    }
    refuseIdentityColumn(column);
    storeDefault(column, action.expression());
  }

  void addIdentity(AddIdentity action) {
    Column column = resolveColumn(getTable(), action.columnName());
    if (!column.notNull()) {
      throw createColumnError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          column,
          "must be declared NOT NULL before identity can be added");
    }
    if (column.defaultExpression() != null || column.generation() != null) {
      throw createColumnError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          column,
          column.identity() == Column.Identity.NONE
              ? "already has a default value"
              : "is already an identity column");
    }
    attachIdentity(column, action.identity());
  }

  void changeIdentity(AlterAction.ChangeIdentity action) {
    Column column = resolveColumn(getTable(), action.columnName());
    if (column.identity() == Column.Identity.NONE) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "column \"%s\" of relation \"%s\" is not an identity column"
              .formatted(column.name(), getTable().name()));
    }
    new SequenceCommands(draft)
        .changeSequence(draft.getSequence(column.sequenceId()), action.change());
    Boolean always = action.always();
    if (always != null) {
      draft.editColumn(
          tableId,
          column.id(),
          builder ->
              builder.identity = always ? Column.Identity.ALWAYS : Column.Identity.BY_DEFAULT);
    }
  }

  private void attachIdentity(Column column, ColumnDefinition.Identity identity) {
    ColumnTypes.checkIdentityType(column.type(), column.domain());
    if (identity.options().type() != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    new SequenceCommands(draft)
        .attachSequence(tableId, column, identity.sequenceName(), identity.options());
    draft.editColumn(
        tableId,
        column.id(),
        builder ->
            builder.identity =
                identity.always() ? Column.Identity.ALWAYS : Column.Identity.BY_DEFAULT);
  }

  private void storeDefault(Column column, @Nullable Expression expression) {
    String text =
        expression == null || (expression.equals(Literal.NULL) && column.domain() == null)
            ? null
            : expressions.formatDefault(column, expression);
    draft.editColumn(
        tableId,
        column.id(),
        builder -> {
          builder.defaultExpression = text;
          builder.defaultSemanticsVersion = IndexExpressions.SEMANTICS_VERSION;
        });
  }

  private void refuseIdentityColumn(Column column) {
    if (column.identity() != Column.Identity.NONE) {
      throw createColumnError(SqlState.SYNTAX_ERROR, column, "is an identity column");
    }
  }

  private static void checkSerialDefinition(ColumnDefinition definition) {
    if (definition.defaultExpression() != null
        || definition.identity() != null
        || definition.generation() != null
        || Boolean.FALSE.equals(definition.notNull())) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "serial column \"%s\" cannot be declared NULL or have a default or identity"
              .formatted(definition.name()));
    }
  }

  private int getNextColumnId() {
    int columnId = getTable().columns().size();
    if (columnId >= MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "tables can have at most %d columns".formatted(MAX_COLUMN_COUNT));
    }
    return columnId;
  }

  private Table getTable() {
    return draft.getTable(tableId);
  }

  private SqlException createColumnError(SqlState sqlState, Column column, String problem) {
    return new SqlException(
        sqlState, TableColumn.describeColumn(getTable(), column.name()) + " " + problem);
  }
}
