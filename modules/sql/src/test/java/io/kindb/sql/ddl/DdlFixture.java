package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.control.ColumnRenamer;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.control.StagedChanges;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.bind.QueryInspector;
import io.kindb.sql.expression.BuiltinFunctions;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.system.CatalogFunctions;
import io.kindb.sql.system.SystemRelations;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.Database;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Applies DDL statements to a catalog in memory, without intermediate versions. */
public final class DdlFixture implements SchemaChanger {
  public static final FunctionRegistry FUNCTIONS = BuiltinFunctions.createRegistry();

  static {
    CatalogFunctions.register(FUNCTIONS);
  }

  static final QueryAnalyzer ANALYZER = new QueryInspector(FUNCTIONS, new SystemRelations(null));

  private final Map<String, String> settings = new HashMap<>();
  private final List<SqlException> notices = new ArrayList<>();
  private SchemaChange lastChange = new SchemaChange(Catalog.INITIAL, List.of());

  /** Executes the statements, and throws the first failure. */
  public DdlFixture executeStatements(String sql) {
    for (Statement statement : SqlParser.parseStatements(sql)) {
      new DdlExecutor(
              this,
              FUNCTIONS,
              ANALYZER,
              sequence -> Promise.of(new SequenceCounter(sequence.start(), false, 0)),
              ClusterVersion.createFixed(ClusterVersion.LATEST))
          .execute(
              (DdlStatement) statement,
              getContext(),
              new Promise<>(),
              new StatementSettings(0, 0, new Cancellation(), notices::add))
          .getValue();
    }
    return this;
  }

  public EvaluationContext getContext() {
    return new DetachedContext(() -> 0) {
      @Override
      public String findSetting(String name) {
        return settings.get(name);
      }

      @Override
      public Catalog getCatalog() {
        return DdlFixture.this.getCatalog();
      }

      @Override
      public String getUserName() {
        return "kindb";
      }

      @Override
      public String getDatabaseName() {
        return "kindb";
      }
    };
  }

  void putSetting(String name, String value) {
    settings.put(name, value);
  }

  public Catalog getCatalog() {
    return lastChange.target();
  }

  void editCatalog(Table table, Consumer<CatalogDraft> edit) {
    CatalogDraft draft = DefinitionUpgrade.createDraft(getCatalog(), table.namespace());
    edit.accept(draft);
    lastChange = draft.buildChange();
  }

  SchemaChange getLastChange() {
    return lastChange;
  }

  List<String> getNoticeMessages() {
    return notices.stream().map(SqlException::getMessage).toList();
  }

  Table getTable(String name) {
    return CatalogDraft.requireTable(
        requireNonNull(
            CatalogRelation.findRelation(getCatalog(), NameScope.DEFAULT, QualifiedName.of(name))));
  }

  Column getColumn(String tableName, String columnName) {
    return ColumnCommands.resolveColumn(getTable(tableName), columnName);
  }

  List<String> listRelationNames() {
    return CatalogRelation.streamRelations(getCatalog()).map(CatalogRelation::getName).toList();
  }

  List<String> listConstraintNames() {
    return CatalogConstraint.streamConstraints(getCatalog())
        .map(CatalogConstraint::getName)
        .toList();
  }

  /** Binds twice, as happens when another statement is ordered first. */
  @Override
  public Promise<Unit> changeSchema(
      String statement,
      Function<Catalog, SchemaChange> binder,
      ColumnRenamer renamer,
      StatementSettings settings,
      Promise<Unit> cancellation) {
    return Promise.start(
        () -> {
          var _ = binder.apply(getCatalog());
          lastChange = binder.apply(getCatalog());
          return Promise.done();
        });
  }

  @Override
  public StagedChanges beginStaging(
      Database database, Transaction transaction, ColumnRenamer renamer) {
    throw new UnsupportedOperationException("the fixture has no transactions");
  }

  @Override
  public Promise<Boolean> cancelChange(long jobId) {
    return Promise.of(false);
  }
}
