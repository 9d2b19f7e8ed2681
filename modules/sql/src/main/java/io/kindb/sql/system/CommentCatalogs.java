package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Comment;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.Domain;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Role;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.catalog.UserType;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.CommentTargets;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the relations and functions that show comments. */
final class CommentCatalogs {
  /**
   * {@code className} is the catalog that lists the object, and {@code columnNumber} is 0 except
   * for a column.
   */
  private record Description(long oid, String className, int columnNumber, Comment comment) {}

  private static final CatalogIndex<Description> BY_OID =
      new CatalogIndex<>(CommentCatalogs::streamDescriptions, Description::oid);

  private CommentCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineRelation("pg_description", false)
            .addColumn("objsubid", INTEGER, Description::columnNumber)
            .addColumn("description", TEXT, row -> row.comment.text()),
        defineRelation("pg_shdescription", true)
            .addColumn("description", TEXT, row -> row.comment.text()));
  }

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("obj_description", TEXT, OID),
        arguments -> findText(arguments, false, row -> row.columnNumber == 0));
    registry.addStable(
        Signature.of("obj_description", TEXT, OID, NAME),
        arguments -> findObjectText(arguments, false));
    registry.addStable(
        Signature.of("shobj_description", TEXT, OID, NAME),
        arguments -> findObjectText(arguments, true));
    registry.addStable(
        Signature.of("col_description", TEXT, OID, INTEGER),
        arguments ->
            findText(
                arguments,
                false,
                row ->
                    row.className.equals("pg_class") && row.columnNumber == arguments.getInt(1)));
  }

  private static RelationDefinition<Description> defineRelation(String name, boolean isShared) {
    return RelationDefinition.defineCatalog(
            name,
            catalog ->
                streamDescriptions(catalog).filter(row -> row.comment.isShared() == isShared))
        .addColumn("objoid", OID, Description::oid)
        .addComputedColumn(
            "classoid",
            OID,
            (row, context) -> {
              RelationEntry relation =
                  RelationEntry.findByName(
                      context, Namespace.PG_CATALOG.qualifyName(row.className));
              return relation == null ? 0 : relation.oid();
            });
  }

  private static @Nullable String findObjectText(Arguments arguments, boolean isShared) {
    return findText(
        arguments,
        isShared,
        row -> row.columnNumber == 0 && row.className.equals(arguments.getText(1)));
  }

  private static @Nullable String findText(
      Arguments arguments, boolean isShared, Predicate<Description> filter) {
    return BY_OID.findObjects(arguments.getContext(), arguments.getLong(0)).stream()
        .filter(row -> row.comment.isShared() == isShared && filter.test(row))
        .map(row -> row.comment.text())
        .findFirst()
        .orElse(null);
  }

  private static Stream<Description> streamDescriptions(Catalog catalog) {
    Map<Comment.Target, Comment> commentsByTarget =
        catalog
            .streamObjects(Comment.class)
            .collect(Collectors.toMap(Comment::target, comment -> comment));
    return commentsByTarget.isEmpty()
        ? Stream.empty()
        : CommentTargets.streamEntries(catalog)
            .flatMap(
                entry ->
                    Stream.ofNullable(commentsByTarget.get(entry.target()))
                        .map(comment -> describeEntry(catalog, entry, comment)));
  }

  private static Description describeEntry(
      Catalog catalog, CommentTargets.Entry entry, Comment comment) {
    return switch (entry.object()) {
      case CatalogRelation relation ->
          new Description(
              Oids.getRelationOid(relation), "pg_class", getColumnNumber(entry), comment);
      case CatalogConstraint constraint ->
          new Description(Oids.getConstraintOid(constraint), "pg_constraint", 0, comment);
      case Domain.Check check -> new Description(check.id(), "pg_constraint", 0, comment);
      case Trigger trigger -> new Description(trigger.id(), "pg_trigger", 0, comment);
      case NamespaceKey key ->
          new Description(
              Namespace.resolveNamespace(catalog, key).oid(), "pg_namespace", 0, comment);
      case UserType type -> new Description(type.id(), "pg_type", 0, comment);
      case Routine routine -> new Description(routine.id(), "pg_proc", 0, comment);
      case Publication publication ->
          new Description(publication.id(), "pg_publication", 0, comment);
      case DatabaseEntry database ->
          new Description(Oids.getDatabaseOid(database), "pg_database", 0, comment);
      case Role role -> new Description(role.id(), "pg_authid", 0, comment);
      default -> throw new IllegalArgumentException("entry=%s has no catalog".formatted(entry));
    };
  }

  private static int getColumnNumber(CommentTargets.Entry entry) {
    if (entry.target().kind() != Comment.Kind.COLUMN) {
      return 0;
    }
    return entry.object() instanceof CatalogRelation.OfTable(Table table)
        ? AttributeEntry.getNumber(table, entry.memberId())
        : entry.memberId() + 1;
  }
}
