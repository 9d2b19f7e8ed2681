package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Column;
import io.kindb.catalog.Comment;
import io.kindb.catalog.Comment.Kind;
import io.kindb.catalog.Comment.Target;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.Index;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Role;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the objects of a catalog that can have a {@link Comment}. */
public final class CommentTargets {
  /**
   * One such object.
   *
   * @param memberId identifies a member of a relation or domain while one statement is bound, also
   *     across a rename
   * @param object a {@link CatalogRelation}, also for its columns, or else the object's definition
   */
  public record Entry(Target target, int memberId, Object object) {}

  private CommentTargets() {}

  public static Stream<Entry> streamEntries(Catalog catalog) {
    return Stream.of(
            CatalogRelation.streamRelations(catalog).flatMap(CommentTargets::streamRelationEntries),
            CatalogConstraint.streamConstraints(catalog).map(CommentTargets::describeConstraint),
            Stream.concat(DatabaseEntry.BUILT_IN.stream(), catalog.objects().stream())
                .flatMap(object -> streamObjectEntries(catalog, object)))
        .flatMap(Function.identity());
  }

  static Target getTarget(CatalogRelation relation) {
    return switch (relation) {
      case CatalogRelation.OfTable(Table table) -> new Target(Kind.RELATION, table.getOid(), "");
      case CatalogRelation.OfView(View view) -> new Target(Kind.RELATION, view.id(), "");
      case CatalogRelation.OfSequence(Sequence sequence) ->
          new Target(Kind.RELATION, sequence.originalId(), "");
      case CatalogRelation.OfIndex(Table table, Index index) ->
          new Target(Kind.INDEX, table.getOid(), index.name());
    };
  }

  static Target getTarget(CatalogObject object) {
    return new Target(
        object instanceof Role || object instanceof DatabaseEntry
            ? Kind.SHARED_OBJECT
            : Kind.OBJECT,
        object.id(),
        "");
  }

  /** Returns the relation itself, followed by its columns and triggers. */
  static Stream<Entry> streamRelationEntries(CatalogRelation relation) {
    Target target = getTarget(relation);
    Stream<Entry> members =
        switch (relation) {
          case CatalogRelation.OfTable(Table table) ->
              Stream.concat(
                  table.columns().stream()
                      .filter(Column::isVisible)
                      .map(column -> describeColumn(relation, column.id())),
                  table.triggers().stream()
                      .map(
                          trigger ->
                              new Entry(
                                  new Target(Kind.TRIGGER, target.ownerId(), trigger.name()),
                                  trigger.id(),
                                  trigger)));
          case CatalogRelation.OfView(View view) ->
              IntStream.range(0, view.attributes().size())
                  .mapToObj(index -> describeColumn(relation, index));
          case CatalogRelation.OfSequence _, CatalogRelation.OfIndex _ -> Stream.empty();
        };
    int memberId = relation instanceof CatalogRelation.OfIndex index ? index.index().id() : 0;
    return Stream.concat(Stream.of(new Entry(target, memberId, relation)), members);
  }

  private static Entry describeColumn(CatalogRelation relation, int columnId) {
    return new Entry(
        new Target(Kind.COLUMN, getTarget(relation).ownerId(), relation.getColumnName(columnId)),
        columnId,
        relation);
  }

  private static Entry describeConstraint(CatalogConstraint constraint) {
    int memberId =
        switch (constraint) {
          case CatalogConstraint.OfKey key -> key.key().index().id();
          case CatalogConstraint.OfCheck check -> check.check().id();
          case CatalogConstraint.OfForeignKey key -> key.key().id();
        };
    return new Entry(
        new Target(Kind.CONSTRAINT, constraint.table().getOid(), constraint.getName()),
        memberId,
        constraint);
  }

  static Stream<Entry> streamObjectEntries(Catalog catalog, CatalogObject object) {
    var own = new Entry(getTarget(object), 0, object);
    return switch (object) {
      case Domain domain ->
          Stream.concat(
              Stream.of(own),
              domain.checks().stream()
                  .map(
                      check ->
                          new Entry(
                              new Target(Kind.CONSTRAINT, domain.id(), check.name()),
                              check.id(),
                              check)));
      case DatabaseEntry database ->
          Stream.concat(
              Stream.of(own),
              Stream.of(new NamespaceKey(database.id(), NamespaceKey.PUBLIC_NAME))
                  .filter(catalog::hasNamespace)
                  .map(CommentTargets::describeSchema));
      case NamespaceEntry entry ->
          entry.dropped() ? Stream.empty() : Stream.of(describeSchema(entry.key()));
      case EnumType _, Routine _, Publication _, Role _ -> Stream.of(own);
      case View _, Comment _, CopyMark _, DatabaseLock _ -> Stream.empty();
    };
  }

  static Entry describeSchema(NamespaceKey key) {
    return new Entry(new Target(Kind.SCHEMA, key.databaseId(), key.schemaName()), 0, key);
  }
}
