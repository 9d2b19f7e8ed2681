package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Comment;
import io.kindb.catalog.Comment.Kind;
import io.kindb.catalog.Comment.Target;
import io.kindb.catalog.Domain;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.UserType;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.SetComment;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.CommentTargets.Entry;
import io.kindb.sql.role.Privileges;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds COMMENT ON, and keeps the comments in step with their targets. */
record CommentCommands(CatalogDraft draft) {
  void applyCommand(SetComment command, FunctionCommands functions) {
    draft.checkFeature(ClusterFeature.COMMENTS, "COMMENT");
    putComment(resolveTarget(command, functions), command.text());
  }

  /** Gives {@code copy} the comment of {@code source}, if that has one. */
  void copyComment(Target source, Target copy) {
    findComment(source).ifPresent(comment -> putComment(copy, comment.text()));
  }

  private Optional<Comment> findComment(Target target) {
    return draft
        .getBase()
        .streamObjects(Comment.class)
        .filter(comment -> comment.target().equals(target))
        .findFirst();
  }

  private void putComment(Target target, String text) {
    Optional<Integer> existingId = findComment(target).map(Comment::id);
    if (text.isEmpty()) {
      existingId.ifPresent(draft::removeObject);
    } else {
      draft.putObject(
          new Comment(
              existingId.orElseGet(draft::allocateId),
              draft.getScope().databaseId(),
              target,
              text));
    }
  }

  /**
   * Follows every statement. Renames the comments of renamed members, and removes those of dropped
   * objects.
   */
  void adaptComments() {
    Map<Target, Comment> commentsByTarget =
        draft
            .getBase()
            .streamObjects(Comment.class)
            .collect(Collectors.toMap(Comment::target, Function.identity()));
    if (commentsByTarget.isEmpty()) {
      return;
    }
    var targetsByIdentity = new HashMap<List<Object>, Target>();
    CommentTargets.streamEntries(draft.getClusterCatalog())
        .forEach(entry -> targetsByIdentity.put(getIdentity(entry), entry.target()));
    CommentTargets.streamEntries(draft.getBase())
        .forEach(
            entry -> {
              Comment comment = commentsByTarget.get(entry.target());
              if (comment == null) {
                return;
              }
              Target target = targetsByIdentity.get(getIdentity(entry));
              if (target == null) {
                draft.removeObject(comment.id());
              } else if (!target.equals(comment.target())) {
                draft.putObject(
                    new Comment(comment.id(), comment.databaseId(), target, comment.text()));
              }
            });
  }

  private static List<Object> getIdentity(Entry entry) {
    Target target = entry.target();
    if (target.kind() == Kind.SCHEMA) {
      return List.of(target);
    }
    // Every primary key of a table has the table's id.
    List<Integer> keyColumnIds =
        switch (entry.object()) {
          case CatalogRelation.OfIndex key -> key.index().columnIds();
          case CatalogConstraint.OfKey key -> key.key().index().columnIds();
          default -> List.of();
        };
    return List.of(target.kind(), target.ownerId(), entry.memberId(), keyColumnIds);
  }

  private Target resolveTarget(SetComment command, FunctionCommands functions) {
    QualifiedName name = command.name();
    return switch (command.kind()) {
      case TABLE, VIEW, INDEX, SEQUENCE -> {
        CatalogRelation relation = resolveRelation(name);
        var kind = DdlCommand.RelationKind.valueOf(command.kind().name());
        if (relation.getKind() != kind) {
          throw CatalogDraft.createWrongKindError(relation, kind);
        }
        yield CommentTargets.getTarget(relation);
      }
      case COLUMN -> {
        CatalogRelation relation = resolveRelation(name);
        if (!(relation instanceof CatalogRelation.OfView)) {
          CatalogDraft.requireTable(relation);
        }
        yield resolveMember(CommentTargets.streamRelationEntries(relation), Kind.COLUMN, command);
      }
      case TRIGGER ->
          resolveMember(
              CommentTargets.streamRelationEntries(resolveRelation(name)), Kind.TRIGGER, command);
      case CONSTRAINT -> {
        Table table = CatalogDraft.requireTable(resolveRelation(name));
        ConstraintCommands.resolveConstraint(draft, table.id(), command.member(), false);
        yield new Target(Kind.CONSTRAINT, table.getOid(), command.member());
      }
      case DOMAIN_CONSTRAINT ->
          resolveMember(
              CommentTargets.streamObjectEntries(draft.getBase(), resolveType(command)),
              Kind.CONSTRAINT,
              command);
      case TYPE, DOMAIN -> CommentTargets.getTarget(resolveType(command));
      case FUNCTION ->
          CommentTargets.getTarget(
              requireNonNull(
                  functions.resolveFunction(
                      requireNonNull(command.function()), /* ifExists= */ false)));
      case SCHEMA ->
          CommentTargets.describeSchema(
                  draft.resolveNewNamespace(new QualifiedName(name.name(), "")))
              .target();
      case PUBLICATION ->
          resolveObject(
              draft.getCatalog().findObject(Publication.class, name.name()),
              command,
              SqlState.UNDEFINED_OBJECT);
      case DATABASE ->
          resolveObject(
              draft.getBase().findDatabase(name.name()), command, SqlState.INVALID_CATALOG_NAME);
      case ROLE -> {
        Optional<Role> role = draft.getBase().findObject(Role.class, name.name());
        if (role.isEmpty() && name.name().equals(Privileges.OWNER_NAME)) {
          throw SqlException.createUnsupported("a comment on the built-in role " + name);
        }
        yield resolveObject(role, command, SqlState.UNDEFINED_OBJECT);
      }
    };
  }

  /** Unlike {@link CatalogDraft#resolveRelation}, this does not count a table as altered. */
  private CatalogRelation resolveRelation(QualifiedName name) {
    CatalogRelation relation = draft.findRelation(name);
    if (relation == null) {
      draft.skipMissingObject(name, false, CatalogRelation.createUndefinedError(name));
    }
    return requireNonNull(relation);
  }

  private CatalogObject resolveType(SetComment command) {
    QualifiedName name = command.name();
    UserType type = UserTypes.findTarget(draft, name);
    if (type == null && (UserTypes.isBuiltIn(name) || draft.findRelation(name) != null)) {
      throw SqlException.createUnsupported("a comment on a built-in type or a row type");
    }
    if (type == null) {
      draft.skipMissingObject(
          name,
          false,
          new SqlException(
              SqlState.UNDEFINED_OBJECT, "type \"%s\" does not exist".formatted(name)));
    }
    if (command.kind() == SetComment.ObjectKind.DOMAIN && !(type instanceof Domain)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a domain".formatted(name));
    }
    return (CatalogObject) requireNonNull(type);
  }

  private static Target resolveMember(Stream<Entry> entries, Kind kind, SetComment command) {
    return entries
        .map(Entry::target)
        .filter(target -> target.kind() == kind && target.member().equals(command.member()))
        .findFirst()
        .orElseThrow(
            () ->
                new SqlException(
                    kind == Kind.COLUMN ? SqlState.UNDEFINED_COLUMN : SqlState.UNDEFINED_OBJECT,
                    "%s \"%s\" of \"%s\" does not exist"
                        .formatted(
                            kind.name().toLowerCase(Locale.ROOT),
                            command.member(),
                            command.name())));
  }

  private static Target resolveObject(
      Optional<? extends CatalogObject> object, SetComment command, SqlState undefinedState) {
    return CommentTargets.getTarget(
        object.orElseThrow(
            () ->
                new SqlException(
                    undefinedState,
                    "%s \"%s\" does not exist"
                        .formatted(
                            command.kind().name().toLowerCase(Locale.ROOT), command.name()))));
  }
}
