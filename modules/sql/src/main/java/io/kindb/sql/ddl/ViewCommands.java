package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNullElse;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Dependency;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.Query;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.QueryFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates and alters views, and adapts them to the changes of what they read.
 *
 * <p>Invariant: in every catalog, each view's definition normalizes to itself, with its stored
 * dependencies and column types. A statement that would break this is refused.
 */
record ViewCommands(CatalogDraft draft, QueryAnalyzer analyzer) {
  void createView(DdlCommand.CreateView command, EvaluationContext context) {
    Catalog catalog = draft.getCatalog();
    Schema schema = compileSchema(catalog);
    Query query = command.query();
    if (DumpMarkers.isLoadingDump(context)) {
      query = requireNonNullElse(convertOutdatedNames(query, schema), query);
    }
    QueryAnalyzer.Definition definition =
        analyzer.normalizeQuery(query, schema, draft.getScope(), context.getTimeZone(), catalog);
    List<View.Attribute> attributes = describeAttributes(query, schema, command.columnNames());
    NamespaceKey namespace = draft.resolveNewNamespace(command.name());
    QualifiedName name = CatalogRelation.qualifyName(namespace, command.name().name());
    CatalogRelation existing = command.replaces() ? draft.findRelation(name) : null;
    if (existing == null) {
      draft.claimRelationName(namespace, name.name(), false);
      draft.claimTypeName(name);
    } else {
      checkReplacement(requireView(existing).attributes(), attributes);
    }
    var view =
        new View(
            existing == null ? draft.allocateId() : requireView(existing).id(),
            namespace,
            name.name(),
            attributes,
            definition.text(),
            definition.dependencies());
    draft.putObject(view);
    verifyViews(List.of(view), "this definition of");
  }

  /** Returns whether CREATE VIEW would refuse a name that release 0.4.0 stored in {@code view}. */
  boolean hasOutdatedNames(View view, Schema schema) {
    return convertOutdatedNames(SqlParser.parseStoredQuery(view.definition()), schema) != null;
  }

  /** Stores {@code view} in its current form. */
  void convertView(View view) {
    Catalog catalog = draft.getCatalog();
    View converted = applyNewNames(view, compileSchema(catalog), catalog);
    draft.putObject(converted);
    verifyViews(List.of(converted), "the conversion of");
  }

  /**
   * Returns the current form of {@code query}, or null unless it is valid only as a stored text.
   */
  private @Nullable Query convertOutdatedNames(Query query, Schema schema) {
    Catalog catalog = draft.getCatalog();
    NameScope scope = draft.getScope();
    try {
      var _ = analyzer.normalizeQuery(query, schema, scope, ZoneOffset.UTC, catalog);
      return null;
    } catch (SqlException _) {
      try {
        return SqlParser.parseStoredQuery(
            analyzer.normalizeStoredQuery(query, schema, scope, catalog).text());
      } catch (SqlException _) {
        return null;
      }
    }
  }

  void renameColumn(DdlCommand.RenameViewColumn command) {
    CatalogRelation relation = draft.resolveRelation(command.name(), command.ifExists());
    if (relation != null) {
      renameColumn(draft, requireView(relation), command.action());
    }
  }

  static void renameColumn(CatalogDraft draft, View view, AlterAction.RenameColumn action) {
    List<String> names = view.attributes().stream().map(View.Attribute::name).toList();
    int index = names.indexOf(action.columnName());
    if (index < 0) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(action.columnName()));
    }
    if (names.contains(action.newName())) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column \"%s\" of relation \"%s\" already exists"
              .formatted(action.newName(), view.name()));
    }
    var attributes = new ArrayList<>(view.attributes());
    attributes.set(
        index,
        new View.Attribute(
            action.newName(),
            attributes.get(index).typeOid(),
            attributes.get(index).typeModifier()));
    draft.putObject(view.withAttributes(attributes));
  }

  /** Follows every statement. Gives the views the new names of what they read. */
  void adaptViews() {
    if (draft.getBase().streamObjects(View.class).findAny().isEmpty()) {
      return;
    }
    Catalog base = draft.getBase().selectDatabase(draft.getScope().databaseId());
    Catalog target = draft.getCatalog();
    Set<List<String>> changedNames = collectChangedRelations(base, target);
    boolean changesTypes =
        !Set.copyOf(target.objects()).containsAll(UserTypes.streamTypes(base).toList());
    List<Routine> changedRoutines =
        base.streamObjects(Routine.class)
            .filter(
                routine ->
                    changedNames.contains(
                        List.of(
                            routine.getReturnNamespace().schemaName(), routine.returnTableName())))
            .toList();
    Set<String> baseDefinitions =
        base.streamObjects(View.class)
            .map(view -> view.id() + view.definition())
            .collect(Collectors.toSet());
    Set<Integer> typeUserIds = changesTypes ? collectTypeUserIds(base) : Set.of();
    List<View> affected =
        target
            .streamObjects(View.class)
            .filter(view -> baseDefinitions.contains(view.id() + view.definition()))
            .filter(
                view ->
                    typeUserIds.contains(view.id())
                        || changedRoutines.stream()
                            .anyMatch(
                                routine ->
                                    containsNode(
                                        view, node -> RoutineResolver.isStoredCall(node, routine)))
                        || view.dependencies().stream()
                            .anyMatch(
                                used ->
                                    changedNames.contains(List.of(used.schemaName(), used.name()))))
            .toList();
    if (!affected.isEmpty()) {
      Schema baseSchema = compileSchema(base);
      List<View> renamed =
          affected.stream().map(view -> applyNewNames(view, baseSchema, target)).toList();
      renamed.forEach(draft::putObject);
      verifyViews(renamed, "a change that would affect");
    }
  }

  /**
   * Returns the views that a change of a type may affect. One that is already unreadable, as
   * release 0.4.0 could leave it, counts only if it names a type.
   */
  private Set<Integer> collectTypeUserIds(Catalog base) {
    Schema schema = compileSchema(base);
    return base.streamObjects(View.class)
        .filter(
            view ->
                view.dependencies().stream().anyMatch(used -> used.kind() == Dependency.Kind.TYPE)
                    || isReadable(view, schema))
        .map(View::id)
        .collect(Collectors.toSet());
  }

  private boolean isReadable(View view, Schema schema) {
    try {
      var _ = analyzer.describeQuery(createReadQuery(view), schema, draft.getScope());
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private View applyNewNames(View view, Schema baseSchema, Catalog target) {
    try {
      QueryAnalyzer.Definition definition = normalizeView(view, baseSchema, target);
      return view.withDefinition(definition.text(), definition.dependencies());
    } catch (SqlException error) {
      throw SqlException.createUnsupported(
              "a change that would affect the view \"%s\"".formatted(view.name()))
          .withField(
              SqlException.Field.DETAIL,
              "Its stored query is invalid: %s.".formatted(error.getMessage()))
          .withField(SqlException.Field.HINT, "Drop the view and create it again.");
    }
  }

  /** Returns whether an expression in the query of {@code view} satisfies {@code predicate}. */
  static boolean containsNode(View view, Predicate<Expression> predicate) {
    return QueryFormatter.listExpressions(SqlParser.parseStoredQuery(view.definition())).stream()
        .anyMatch(predicate);
  }

  /**
   * Returns the schema and name, in {@code base}, of each table and view that differs in {@code
   * target}.
   */
  private static Set<List<String>> collectChangedRelations(Catalog base, Catalog target) {
    Map<Integer, Record> definitionsById = new HashMap<>();
    target.tables().forEach(table -> definitionsById.put(table.id(), table));
    target.streamObjects(View.class).forEach(view -> definitionsById.put(view.id(), view));
    return Stream.concat(
            base.tables().stream()
                .filter(table -> !table.equals(definitionsById.get(table.id())))
                .map(table -> List.of(table.namespace().schemaName(), table.name())),
            base.streamObjects(View.class)
                .filter(view -> !view.equals(definitionsById.get(view.id())))
                .map(view -> List.of(view.namespace().schemaName(), view.name())))
        .collect(Collectors.toSet());
  }

  /** Throws 0A000 if a view reads {@code column}, as PostgreSQL does for a change of its type. */
  static void checkColumnUnused(CatalogDraft draft, Table table, Column column) {
    for (View view : draft.getCatalog().streamObjects(View.class).toList()) {
      if (view.dependencies().stream()
          .anyMatch(
              used ->
                  used.schemaName().equals(table.namespace().schemaName())
                      && used.name().equals(table.name())
                      && used.columnIds().contains(column.id()))) {
        throw new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                "cannot alter type of a column used by a view or rule")
            .withField(
                SqlException.Field.DETAIL,
                "rule _RETURN on view %s depends on column \"%s\""
                    .formatted(view.name(), column.name()));
      }
    }
  }

  private void verifyViews(List<View> views, String subject) {
    Catalog catalog = draft.getCatalog();
    Schema schema = compileSchema(catalog);
    for (View view : views) {
      String problem = findProblem(view, schema, catalog);
      if (problem != null) {
        throw SqlException.createUnsupported("%s the view \"%s\"".formatted(subject, view.name()))
            .withField(
                SqlException.Field.DETAIL,
                "Its stored query would be invalid: %s.".formatted(problem));
      }
    }
  }

  private @Nullable String findProblem(View view, Schema schema, Catalog catalog) {
    try {
      QueryAnalyzer.Definition definition = normalizeView(view, schema, catalog);
      // The view itself is read as a statement would, which finds a cycle and excessive nesting.
      Query query = createReadQuery(view);
      return definition.equals(new QueryAnalyzer.Definition(view.definition(), view.dependencies()))
              && describeAttributes(query, schema, List.of()).equals(view.attributes())
          ? null
          : "a name or a type in it would have another meaning";
    } catch (SqlException error) {
      if (error.getSqlState() == SqlState.STATEMENT_TOO_COMPLEX) {
        throw error;
      }
      return error.getMessage();
    }
  }

  private static Query createReadQuery(View view) {
    var reference =
        new FromItem.Relation(CatalogRelation.qualifyName(view.namespace(), view.name()), null);
    return Query.of(
        Query.Select.of(
            List.of(new SelectItem(new Expression.Star(null), null)), List.of(reference)));
  }

  private QueryAnalyzer.Definition normalizeView(View view, Schema schema, Catalog renamedCatalog) {
    return analyzer.normalizeStoredQuery(
        SqlParser.parseStoredQuery(view.definition()), schema, draft.getScope(), renamedCatalog);
  }

  private List<View.Attribute> describeAttributes(Query query, Schema schema, List<String> names) {
    List<QueryAnalyzer.ResultAttribute> results =
        analyzer.describeQuery(query, schema, draft.getScope());
    if (names.size() > results.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    var attributes = new ArrayList<View.Attribute>();
    var usedNames = new HashSet<String>();
    for (QueryAnalyzer.ResultAttribute result : results) {
      String name = attributes.size() < names.size() ? names.get(attributes.size()) : result.name();
      if (!usedNames.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
      }
      SqlType type = result.type().type();
      if (type.getScalarType().isRow() || type == SqlType.VOID) {
        throw SqlException.createUnsupported(
            "a column of type %s in a view".formatted(type.getSqlName()));
      }
      attributes.add(new View.Attribute(name, type.getOid(), result.type().modifier()));
    }
    return List.copyOf(attributes);
  }

  private static void checkReplacement(
      List<View.Attribute> oldAttributes, List<View.Attribute> attributes) {
    if (attributes.size() < oldAttributes.size()) {
      throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (int index = 0; index < oldAttributes.size(); index++) {
      View.Attribute old = oldAttributes.get(index);
      if (!old.equals(attributes.get(index))) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change %s of view column \"%s\""
                .formatted(
                    old.name().equals(attributes.get(index).name()) ? "data type" : "name",
                    old.name()));
      }
    }
  }

  private static View requireView(CatalogRelation relation) {
    if (relation instanceof CatalogRelation.OfView(View view)) {
      return view;
    }
    throw CatalogDraft.createWrongKindError(relation, DdlCommand.RelationKind.VIEW);
  }

  /** The schema only serves to bind queries. A draft's new foreign keys lack their indexes. */
  static Schema compileSchema(Catalog catalog) {
    return new Schema(
        new Catalog(
            catalog.version(),
            catalog.nextId(),
            catalog.tables(),
            List.of(),
            catalog.sequences(),
            catalog.objects()),
        1,
        BoundIndex::compileKey,
        Set.of());
  }
}
