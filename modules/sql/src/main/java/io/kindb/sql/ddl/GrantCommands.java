package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Grant;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.DdlCommand.RoleCommand.SetPrivileges;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.role.GrantRenames;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Binds GRANT and REVOKE on relations, and keeps the grants in step with their relations. */
record GrantCommands(CatalogDraft draft) {
  private static final List<Grant.Kind> TABLE_KINDS =
      List.of(Grant.Kind.SELECT, Grant.Kind.INSERT, Grant.Kind.UPDATE, Grant.Kind.DELETE);
  private static final List<Grant.Kind> SEQUENCE_KINDS =
      List.of(Grant.Kind.SELECT, Grant.Kind.UPDATE, Grant.Kind.USAGE);

  void applyChange(SetPrivileges change, List<Role> roles) {
    if (change.objectKind().matches("schema|database")) {
      checkImpliedPrivilege(change);
      return;
    }
    List<Grant> changed =
        change.names().stream()
            .flatMap(name -> resolveRelations(change.objectKind(), name))
            .flatMap(
                relation ->
                    selectKinds(change, relation).stream()
                        .map(kind -> new Grant(relation.getNamespace(), relation.getName(), kind)))
            .toList();
    for (Role role : roles) {
      var grants = new LinkedHashSet<>(role.grants());
      changed.forEach(change.grants() ? grants::add : grants::remove);
      draft.putObject(role.withGrants(grants));
    }
  }

  /** A role with a grant may use its schema and connect to its database anyway. */
  private void checkImpliedPrivilege(SetPrivileges change) {
    boolean isSchema = change.objectKind().equals("schema");
    if (!change.grants()
        || !change.privilegeNames().equals(List.of(isSchema ? "usage" : "connect"))) {
      throw SqlException.createUnsupported(
          "%s of this privilege on a %s".formatted(change.getCommandTag(), change.objectKind()));
    }
    for (QualifiedName name : change.names()) {
      if (isSchema) {
        resolveNamespace(name);
      } else if (draft.getBase().findDatabase(name.name()).isEmpty()) {
        throw new SqlException(
            SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist".formatted(name));
      }
    }
  }

  private NamespaceKey resolveNamespace(QualifiedName name) {
    return draft.resolveNewNamespace(new QualifiedName(name.toString(), ""));
  }

  private Stream<CatalogRelation> resolveRelations(String objectKind, QualifiedName name) {
    boolean concernsSequences = objectKind.startsWith("sequence");
    if (objectKind.endsWith("s")) {
      NamespaceKey namespace = resolveNamespace(name);
      return CatalogRelation.streamRelations(draft.getCatalog())
          .filter(
              relation ->
                  relation.getNamespace().equals(namespace)
                      && relation.getKind() != RelationKind.INDEX
                      && (relation.getKind() == RelationKind.SEQUENCE) == concernsSequences);
    }
    // Unlike resolveRelation, this does not count the table as altered.
    CatalogRelation relation = draft.findRelation(name);
    if (relation == null) {
      throw CatalogRelation.createUndefinedError(name);
    }
    if (relation.getKind() == RelationKind.INDEX
        || (concernsSequences && relation.getKind() != RelationKind.SEQUENCE)) {
      throw CatalogDraft.createWrongKindError(
          relation, concernsSequences ? RelationKind.SEQUENCE : RelationKind.TABLE);
    }
    return Stream.of(relation);
  }

  private static List<Grant.Kind> selectKinds(SetPrivileges change, CatalogRelation relation) {
    List<Grant.Kind> kinds =
        relation.getKind() == RelationKind.SEQUENCE ? SEQUENCE_KINDS : TABLE_KINDS;
    return change.privilegeNames().isEmpty()
        ? kinds
        : change.privilegeNames().stream()
            .map(
                name ->
                    kinds.stream()
                        .filter(kind -> kind.name().equalsIgnoreCase(name))
                        .findFirst()
                        .orElseThrow(
                            () ->
                                SqlException.createUnsupported(
                                    "the privilege %s on \"%s\""
                                        .formatted(
                                            name.toUpperCase(Locale.ROOT), relation.getName()))))
            .toList();
  }

  /**
   * Renames the grants of the relations that the command has renamed, and removes those of dropped
   * ones.
   */
  void adaptGrants() {
    Catalog base = draft.getBase();
    List<Role> roles =
        base.streamObjects(Role.class).filter(role -> !role.grants().isEmpty()).toList();
    if (roles.isEmpty()) {
      return;
    }
    var renames = new GrantRenames(base, draft.getClusterCatalog());
    if (renames.isEmpty()) {
      return;
    }
    for (Role role : roles) {
      draft.putObject(
          role.withGrants(
              role.grants().stream()
                  .flatMap(grant -> renames.renameGrant(grant).stream())
                  .toList()));
    }
  }
}
