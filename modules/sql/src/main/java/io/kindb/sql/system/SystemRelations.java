package io.kindb.sql.system;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.PostgresList;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds system relations by name. Each instance belongs to one event loop. */
public final class SystemRelations {
  private static final List<RelationDefinition<?>> DEFINITIONS =
      Stream.of(
              ClusterViews.defineRelations(),
              ActivityViews.defineRelations(),
              RelationCatalogs.defineRelations(),
              ConstraintCatalogs.defineRelations(),
              ServerCatalogs.defineRelations(),
              RoleCatalogs.defineRelations(),
              TypeCatalogs.defineRelations(),
              FunctionCatalogs.defineRelations(),
              TriggerCatalogs.defineRelations(),
              StatisticsViews.defineRelations(),
              PublicationCatalogs.defineRelations(),
              EmptyCatalogs.defineRelations(),
              InformationSchema.defineRelations(),
              ViewCatalogs.defineRelations(),
              CommentCatalogs.defineRelations())
          .flatMap(List::stream)
          .toList();

  private static final Map<QualifiedName, RelationDefinition<?>> DEFINITIONS_BY_NAME =
      DEFINITIONS.stream()
          .collect(Collectors.toMap(RelationDefinition::getName, definition -> definition));

  private static final RelationDefinition<String> KEYWORDS =
      RelationDefinition.<String>defineCatalog(
              "pg_get_keywords", _ -> SqlParser.listKeywords().stream())
          .addColumn("word", SqlType.TEXT, word -> word);

  private final SystemSources sources;

  public SystemRelations(SystemSources sources) {
    this.sources = sources;
  }

  /** Returns the relation, if it exists. A name without a schema finds only pg_catalog's. */
  public @Nullable VirtualTable findTable(QualifiedName name) {
    RelationDefinition<?> definition =
        DEFINITIONS_BY_NAME.get(
            name.schema() == null ? Namespace.PG_CATALOG.qualifyName(name.name()) : name);
    return definition == null ? null : new VirtualTable(definition, sources);
  }

  /** Returns the rows of {@code call}, if it is that of a function with named result columns. */
  public @Nullable VirtualTable findTableFunction(Expression.FunctionCall call) {
    return call.equals(Expression.FunctionCall.of(KEYWORDS.getName().name(), List.of()))
        ? new VirtualTable(KEYWORDS, sources)
        : null;
  }

  public @Nullable ClusterFunction findClusterFunction(String name) {
    return ClusterFunction.findByName(name, sources);
  }

  /** Throws 0A000 if {@code name}, which KinDB has not found, is one of PostgreSQL's relations. */
  public static void refuseUnsupportedRelation(QualifiedName name) {
    QualifiedName qualified =
        name.schema() == null ? Namespace.PG_CATALOG.qualifyName(name.name()) : name;
    if (PostgresList.RELATIONS.containsName(qualified.toString())) {
      throw SqlException.createUnsupported("the system relation " + qualified);
    }
  }

  static List<RelationDefinition<?>> getDefinitions() {
    return DEFINITIONS;
  }
}
