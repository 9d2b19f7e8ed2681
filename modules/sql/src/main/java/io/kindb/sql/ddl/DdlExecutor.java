package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Role;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.SchemaChange;
import io.kindb.control.SchemaChanger;
import io.kindb.control.StagedChanges;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.AlterTable;
import io.kindb.sql.ast.DdlCommand.CreateIndex;
import io.kindb.sql.ast.DdlCommand.CreateSchema;
import io.kindb.sql.ast.DdlCommand.CreateSequence;
import io.kindb.sql.ast.DdlCommand.CreateTable;
import io.kindb.sql.ast.DdlCommand.Drop;
import io.kindb.sql.ast.DdlCommand.Rename;
import io.kindb.sql.ast.DdlCommand.RoleCommand;
import io.kindb.sql.ast.DdlCommand.SetOwner;
import io.kindb.sql.ast.DdlCommand.SetSchemaOwner;
import io.kindb.sql.ast.DdlCommand.Truncate;
import io.kindb.sql.ast.DdlCommand.TypeCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.role.DatabaseAccess;
import io.kindb.sql.role.Privileges;
import io.kindb.transaction.Database;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Executes DDL statements. Each instance belongs to one event loop. */
public final class DdlExecutor {
  /** The result of a CREATE TABLE AS whose caller must go on to insert the rows. */
  public static final String FILL_TABLE_TAG = "SELECT";

  private final SchemaChanger schemaChanger;
  private final FunctionRegistry functions;
  private final QueryAnalyzer analyzer;
  private final ClusterVersion clusterVersion;
  private final Function<Sequence, Promise<SequenceCounter>> counterReader;

  public DdlExecutor(
      SchemaChanger schemaChanger,
      FunctionRegistry functions,
      QueryAnalyzer analyzer,
      Function<Sequence, Promise<SequenceCounter>> counterReader,
      ClusterVersion clusterVersion) {
    this.clusterVersion = clusterVersion;
    this.counterReader = counterReader;
    this.schemaChanger = schemaChanger;
    this.functions = functions;
    this.analyzer = analyzer;
  }

  /** Returns the means of executing DDL inside {@code transaction}. */
  public StagedChanges beginStaging(Database database, Transaction transaction) {
    return schemaChanger.beginStaging(database, transaction, RenameCommands::renameColumns);
  }

  /**
   * Applies {@code statement} throughout the cluster and yields its command tag.
   *
   * @param context supplies the user, and the time and time zone for a new column's default
   * @param cancellation completed by the caller to cancel the statement
   * @param settings its listener receives the statement's notices once, before the result
   */
  public Promise<String> execute(
      DdlStatement statement,
      EvaluationContext context,
      Promise<Unit> cancellation,
      StatementSettings settings) {
    return runStatement(
        statement,
        context,
        settings.noticeListener(),
        binder ->
            schemaChanger.changeSchema(
                statement.sql(),
                base ->
                    PublicationCommands.requireBlockForTruncation(
                        base, SequenceBoundsCheck.requireNoNarrowing(base, binder.apply(base))),
                RenameCommands::renameColumns,
                settings,
                cancellation));
  }

  /** As {@link #execute}, but adds the statement to the {@code changes} of a transaction block. */
  public Promise<String> stage(
      DdlStatement statement,
      EvaluationContext context,
      Promise<Unit> cancellation,
      StatementSettings settings,
      StagedChanges changes) {
    var boundsCheck = new SequenceBoundsCheck(counterReader);
    return runStatement(
        statement,
        context,
        settings.noticeListener(),
        binder ->
            changes
                .changeSchema(
                    statement.sql(),
                    base ->
                        boundsCheck.recordChange(
                            base, checkAgainstBase(binder.apply(base), changes)),
                    settings,
                    cancellation)
                .then(_ -> boundsCheck.checkCounters()));
  }

  /**
   * Throws the error that {@code statement} would have under {@code catalog}, without any effect.
   */
  public void checkStatement(DdlStatement statement, EvaluationContext context, Catalog catalog) {
    bindCommand(
        statement.command(), new CatalogDraft(catalog, context.getNameScope(), _ -> {}), context);
  }

  /** The constraints that the block has dropped still act for other sessions. */
  private static SchemaChange checkAgainstBase(SchemaChange change, StagedChanges changes) {
    Catalog base = changes.findBaseCatalog();
    if (base != null) {
      SetNullRules.checkChange(base, change.target());
      ActionTargetRules.checkChange(base, change.target());
      EnumCommands.checkSharedConstraints(base, change.target());
    }
    return change;
  }

  private Promise<String> runStatement(
      DdlStatement statement,
      EvaluationContext context,
      Consumer<SqlException> noticeConsumer,
      Function<Function<Catalog, SchemaChange>, Promise<Unit>> changer) {
    List<SqlException> notices = new ArrayList<>();
    Function<Catalog, SchemaChange> binder =
        base -> {
          // The statement is bound again if another one is ordered before it.
          notices.clear();
          return bindCommand(
              statement.command(),
              new CatalogDraft(base, context.getNameScope(), notices::add),
              context);
        };
    return changer
        .apply(binder)
        .andFinally(() -> notices.forEach(noticeConsumer))
        .map(
            _ ->
                // Its only notice is that of IF NOT EXISTS.
                statement.command() instanceof DdlCommand.CreateTableAs create
                        && create.withData()
                        && notices.isEmpty()
                    ? FILL_TABLE_TAG
                    : getCommandTag(statement.command()));
  }

  public static String getCommandTag(DdlCommand command) {
    return switch (command) {
      case CreateTable _ -> "CREATE TABLE";
      case AlterTable _ -> "ALTER TABLE";
      case DdlCommand.CreateTableAs _ -> "CREATE TABLE AS";
      case DdlCommand.CreateView _ -> "CREATE VIEW";
      case DdlCommand.RenameViewColumn _ -> "ALTER VIEW";
      case CreateIndex _ -> "CREATE INDEX";
      case CreateSequence _ -> "CREATE SEQUENCE";
      case DdlCommand.AlterSequence _ -> "ALTER SEQUENCE";
      case CreateSchema _ -> "CREATE SCHEMA";
      case DdlCommand.DropSchemas _ -> "DROP SCHEMA";
      case DdlCommand.DatabaseCommand.Create _ -> "CREATE DATABASE";
      case DdlCommand.DatabaseCommand.Remove _ -> "DROP DATABASE";
      case DdlCommand.LockDatabase _ -> "ALTER DATABASE";
      case DdlCommand.PublicationCommand.Create _ -> "CREATE PUBLICATION";
      case DdlCommand.PublicationCommand.Remove _ -> "DROP PUBLICATION";
      case DdlCommand.PublicationCommand _ -> "ALTER PUBLICATION";
      case Rename rename -> "ALTER " + rename.kind();
      case SetOwner setOwner -> "ALTER " + setOwner.kind();
      case SetSchemaOwner _ -> "ALTER SCHEMA";
      case DdlCommand.Skipped skipped -> skipped.commandTag();
      case DdlCommand.SetComment _ -> "COMMENT";
      case DdlCommand.DomainCommand.Create _ -> "CREATE DOMAIN";
      case DdlCommand.DomainCommand.Remove _ -> "DROP DOMAIN";
      case DdlCommand.DomainCommand _ -> "ALTER DOMAIN";
      case TypeCommand.Create _ -> "CREATE TYPE";
      case TypeCommand.DropTypes _ -> "DROP TYPE";
      case TypeCommand _ -> "ALTER TYPE";
      case Drop drop -> "DROP " + drop.kind();
      case DdlCommand.OfRoutine(RoutineCommand routine) -> routine.getCommandTag();
      case Truncate _ -> "TRUNCATE TABLE";
      case DdlCommand.LockTable _ -> "LOCK TABLE";
      case RoleCommand role -> role.getCommandTag();
    };
  }

  private SchemaChange bindCommand(
      DdlCommand command, CatalogDraft draft, EvaluationContext context) {
    draft.setFeatureCheck(clusterVersion::isActive);
    var expressions = new StoredExpressions(draft, functions, context);
    var roles = new RoleCommands(draft, context);
    var views = new ViewCommands(draft, analyzer);
    var namespaces = new NamespaceCommands(draft, expressions, roles);
    if (!(command instanceof RoleCommand)) {
      checkPrivilege(command, new Privileges(draft.getBase(), context.getRoleId()));
    }
    if (!(command instanceof RoleCommand || command instanceof DdlCommand.DatabaseCommand)) {
      DatabaseAccess.create(
              draft.getBase(),
              draft.getScope().databaseId(),
              context.getRoleId(),
              context.findSetting(DatabaseLock.TOKEN_SETTING))
          .checkSchemaChange();
    }
    switch (command) {
      case RoleCommand role -> roles.bindCommand(role);
      case CreateTable create -> new TableCommands(draft, expressions).createTable(create);
      case AlterTable alter -> new TableCommands(draft, expressions).alterTable(alter);
      case DdlCommand.CreateTableAs create ->
          new TableFromQuery(draft, expressions, analyzer).createTable(create);
      case DdlCommand.CreateView create -> views.createView(create, context);
      case DdlCommand.RenameViewColumn rename -> views.renameColumn(rename);
      case CreateIndex create -> new IndexCommands(draft, expressions).createIndex(create);
      case CreateSequence create -> new SequenceCommands(draft).createSequence(create);
      case DdlCommand.AlterSequence alter -> new SequenceCommands(draft).alterSequence(alter);
      case CreateSchema create -> namespaces.createSchema(create);
      case DdlCommand.DropSchemas drop -> namespaces.dropSchemas(drop);
      case DdlCommand.DatabaseCommand.Create create -> namespaces.createDatabase(create);
      case DdlCommand.DatabaseCommand.Remove drop -> namespaces.dropDatabase(drop);
      case DdlCommand.LockDatabase lock -> namespaces.lockDatabase(lock);
      case DdlCommand.PublicationCommand publication ->
          new PublicationCommands(draft).applyCommand(publication);
      case Rename rename -> new RenameCommands(draft).renameRelation(rename);
      case SetOwner setOwner -> checkOwner(setOwner, draft, roles);
      case SetSchemaOwner setOwner -> namespaces.checkSchemaOwner(setOwner);
      case DdlCommand.Skipped skipped ->
          draft.addNotice(new SqlException(SqlState.SUCCESSFUL_COMPLETION, skipped.notice()));
      case DdlCommand.SetComment comment ->
          new CommentCommands(draft)
              .applyCommand(comment, new FunctionCommands(draft, expressions, context));
      case Drop drop -> new DropCommands(draft, drop.cascade()).dropRelations(drop);
      case DdlCommand.OfRoutine(RoutineCommand routine) ->
          new FunctionCommands(draft, expressions, context).applyCommand(routine, roles);
      case TypeCommand type -> new EnumCommands(draft, expressions).applyCommand(type, roles);
      case DdlCommand.DomainCommand domain ->
          new DomainCommands(draft, expressions, roles).applyCommand(domain);
      case Truncate truncate -> new TruncateCommand(draft).truncateTables(truncate);
      case DdlCommand.LockTable lock -> lock.tables().forEach(name -> lockTable(name, draft));
    }
    if (command instanceof AlterTable || command instanceof Drop) {
      SequenceReferences.lockDetachedTables(draft);
    }
    // A view binds the functions that it calls, so they must have followed their tables.
    RoutineDependents.adaptDependents(draft, command);
    views.adaptViews();
    new GrantCommands(draft).adaptGrants();
    new CommentCommands(draft).adaptComments();
    SetNullRules.checkChange(draft.getBase(), draft.getClusterCatalog());
    ActionTargetRules.checkChange(draft.getBase(), draft.getClusterCatalog());
    if (!DumpMarkers.isLoadingDump(context)) {
      SearchQueryKeys.checkChange(draft.getBase(), draft.getClusterCatalog());
    }
    return draft.buildChange();
  }

  private static void lockTable(QualifiedName name, CatalogDraft draft) {
    if (draft.findRelation(name) instanceof CatalogRelation.OfView) {
      throw SqlException.createUnsupported("LOCK TABLE of a view");
    }
    draft.lockTableExclusively(draft.resolveTable(name).id());
  }

  private static void checkPrivilege(DdlCommand command, Privileges privileges) {
    privileges.checkPrivilege(
        switch (command) {
          case DdlCommand.LockTable _ -> Role.Privilege.WRITE_DATA;
          case DdlCommand.LockDatabase _ -> Role.Privilege.SUPERUSER;
          case DdlCommand.SetComment comment
              when comment.kind() == DdlCommand.SetComment.ObjectKind.ROLE ->
              Role.Privilege.SUPERUSER;
          default -> Role.Privilege.OWN_SCHEMA;
        },
        getCommandTag(command));
  }

  private static void checkOwner(SetOwner command, CatalogDraft draft, RoleCommands roles) {
    if (draft.resolveRelation(command.name(), command.ifExists()) != null) {
      roles.checkNewOwner(command.owner());
    }
  }
}
