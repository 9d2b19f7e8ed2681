package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Dependency;
import io.kindb.catalog.View;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the relations and functions that describe users' views. */
final class ViewCatalogs {
  private record Usage(View view, Dependency dependency) {}

  private ViewCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        RelationDefinition.defineCatalog("pg_views", ViewCatalogs::streamViews)
            .addColumn("schemaname", SqlType.NAME, view -> view.namespace().schemaName())
            .addColumn("viewname", SqlType.NAME, View::name)
            .addContextColumn("viewowner", SqlType.NAME, RoleCatalogs::getOwnerName)
            .addColumn("definition", SqlType.TEXT, ViewCatalogs::formatDefinition),
        InformationSchema.addUserObjectName(
                InformationSchema.defineView("views", ViewCatalogs::streamViews),
                "table",
                View::namespace,
                View::name)
            .addColumn("view_definition", SqlType.VARCHAR, ViewCatalogs::formatDefinition)
            .addConstants(SqlType.VARCHAR, "NONE", "check_option")
            .addConstants(SqlType.VARCHAR, "NO", "is_updatable", "is_insertable_into"),
        InformationSchema.addUserObjectName(
                InformationSchema.defineView("view_table_usage", ViewCatalogs::streamUsages),
                "view",
                usage -> usage.view.namespace(),
                usage -> usage.view.name())
            .addContextColumn("table_catalog", SqlType.NAME, EvaluationContext::getDatabaseName)
            .addColumn("table_schema", SqlType.NAME, usage -> usage.dependency.schemaName())
            .addColumn("table_name", SqlType.NAME, usage -> usage.dependency.name()));
  }

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("pg_get_viewdef", SqlType.TEXT, SqlType.OID), ViewCatalogs::findByOid);
    registry.addStable(
        Signature.of("pg_get_viewdef", SqlType.TEXT, SqlType.OID, SqlType.BOOLEAN),
        ViewCatalogs::findByOid);
    registry.addStable(
        Signature.of("pg_get_viewdef", SqlType.TEXT, SqlType.TEXT), ViewCatalogs::findByName);
    registry.addStable(
        Signature.of("pg_get_viewdef", SqlType.TEXT, SqlType.TEXT, SqlType.BOOLEAN),
        ViewCatalogs::findByName);
  }

  static List<VirtualColumn> listColumns(Catalog catalog, View view) {
    return view.attributes().stream()
        .map(
            attribute ->
                new VirtualColumn(
                    attribute.name(), SqlType.fromOid(attribute.typeOid(), catalog::listEnumTypes)))
        .toList();
  }

  private static @Nullable String findByOid(Arguments arguments) {
    return streamViews(arguments.getContext().getCatalog())
        .filter(view -> view.id() == arguments.getLong(0))
        .findFirst()
        .map(ViewCatalogs::formatDefinition)
        .orElse(null);
  }

  private static @Nullable String findByName(Arguments arguments) {
    QualifiedName name = Identifiers.parseQualifiedName(arguments.getText(0));
    RelationEntry relation = RelationEntry.findByName(arguments.getContext(), name);
    if (relation == null) {
      throw CatalogRelation.createUndefinedError(name);
    }
    return relation.userRelation() instanceof CatalogRelation.OfView(View view)
        ? formatDefinition(view)
        : null;
  }

  private static String formatDefinition(View view) {
    return " " + view.definition() + ";";
  }

  private static Stream<View> streamViews(Catalog catalog) {
    return catalog.streamObjects(View.class);
  }

  private static Stream<Usage> streamUsages(Catalog catalog) {
    return streamViews(catalog)
        .flatMap(
            view ->
                view.dependencies().stream()
                    .filter(dependency -> dependency.kind() == Dependency.Kind.RELATION)
                    .map(dependency -> new Usage(view, dependency)));
  }
}
