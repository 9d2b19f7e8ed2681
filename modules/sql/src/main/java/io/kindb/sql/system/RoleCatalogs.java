package io.kindb.sql.system;

import static io.kindb.sql.system.RelationDefinition.defineLocal;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.Grant;
import io.kindb.catalog.Role;
import io.kindb.catalog.Role.Privilege;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the pg_catalog relations of roles. None of them shows a password's secret. */
final class RoleCatalogs {
  private record Membership(long roleOid, long memberOid) {}

  /** The built-in roles that can be granted, with PostgreSQL's OIDs. */
  private static final List<Role> PREDEFINED_ROLES =
      List.of(
          new Role(6181, "pg_read_all_data", false, null, List.of()),
          new Role(6182, "pg_write_all_data", false, null, List.of()),
          new Role(3373, "pg_monitor", false, null, List.of()),
          new Role(3375, "pg_read_all_stats", false, null, List.of()),
          new Role(4200, "pg_signal_backend", false, null, List.of()));

  private RoleCatalogs() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineRoles(),
        defineUsers(),
        defineMemberships(),
        defineGrants("table_privileges"),
        defineGrants("role_table_grants"));
  }

  private static RelationDefinition<?> defineGrants(String viewName) {
    record GrantRow(Role role, Grant grant) {}
    RelationDefinition<GrantRow> view =
        InformationSchema.defineView(
            viewName,
            catalog -> {
              Set<List<Object>> tableNames =
                  CatalogRelation.streamRelations(catalog)
                      .filter(relation -> !(relation instanceof CatalogRelation.OfSequence))
                      .map(relation -> List.<Object>of(relation.getNamespace(), relation.getName()))
                      .collect(Collectors.toSet());
              return catalog
                  .streamObjects(Role.class)
                  .flatMap(
                      role ->
                          role.grants().stream()
                              .filter(
                                  grant ->
                                      tableNames.contains(
                                          List.of(grant.namespace(), grant.relationName())))
                              .map(grant -> new GrantRow(role, grant)));
            });
    return InformationSchema.addUserObjectName(
            view.addConstants(NAME, Privileges.OWNER_NAME, "grantor")
                .addColumn("grantee", NAME, row -> row.role.name()),
            "table",
            row -> row.grant.namespace(),
            row -> row.grant.relationName())
        .addColumn("privilege_type", SqlType.VARCHAR, row -> row.grant.kind().name())
        .addConstants(SqlType.VARCHAR, "NO", "is_grantable");
  }

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("pg_has_role", BOOLEAN, NAME, OID, SqlType.TEXT), RoleCatalogs::hasRole);
  }

  private static boolean hasRole(Arguments arguments) {
    if (!arguments.getText(2).matches("(?i)member|usage")) {
      throw SqlException.createUnsupported(
          "pg_has_role with the privilege \"" + arguments.getText(2) + "\"");
    }
    Role member =
        streamRoles(arguments.getContext())
            .filter(role -> role.name().equals(arguments.getText(0)))
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "role \"%s\" does not exist".formatted(arguments.getText(0))));
    return member.hasPrivilege(Privilege.SUPERUSER)
        || member.id() == arguments.getLong(1)
        || streamMemberships(member)
            .anyMatch(membership -> membership.roleOid == arguments.getLong(1));
  }

  /** Returns the name of the tables' owner. An administrator sees its own name there. */
  static String getOwnerName(EvaluationContext context) {
    return context.getRoleId() == Privileges.ADMINISTRATOR_ID
        ? context.getUserName()
        : Privileges.OWNER_NAME;
  }

  static Stream<Role> streamRoles(EvaluationContext context) {
    var owner =
        new Role(
            (int) Oids.ROLE,
            getOwnerName(context),
            true,
            null,
            List.of(Privilege.SUPERUSER, Privilege.REPLICATION));
    return Stream.concat(
        Stream.concat(Stream.of(owner), PREDEFINED_ROLES.stream()),
        context.getCatalog().streamObjects(Role.class));
  }

  private static RelationDefinition<?> defineRoles() {
    return defineLocal(Namespace.PG_CATALOG, "pg_roles", RoleCatalogs::streamRoles)
        .addColumn("rolname", NAME, Role::name)
        .addColumn("rolsuper", BOOLEAN, role -> role.hasPrivilege(Privilege.SUPERUSER))
        .addConstants(BOOLEAN, true, "rolinherit")
        .addConstants(BOOLEAN, false, "rolcreaterole", "rolcreatedb")
        .addColumn("rolcanlogin", BOOLEAN, Role::canLogin)
        .addColumn(
            "rolreplication", BOOLEAN, role -> role.privileges().contains(Privilege.REPLICATION))
        .addColumn(
            "rolconnlimit", INTEGER, role -> Objects.requireNonNullElse(role.connectionLimit(), -1))
        .addConstants(TEXT, "********", "rolpassword")
        .addConstants(TIMESTAMPTZ, null, "rolvaliduntil")
        .addConstants(BOOLEAN, false, "rolbypassrls")
        .addColumn("rolconfig", SqlType.TEXT_ARRAY, RoleCatalogs::formatSettings)
        .addColumn("oid", OID, Role::id);
  }

  private static @Nullable List<String> formatSettings(Role role) {
    return role.settings().isEmpty()
        ? null
        : role.settings().stream().map(setting -> setting.name() + "=" + setting.value()).toList();
  }

  private static RelationDefinition<?> defineUsers() {
    return defineLocal(
            Namespace.PG_CATALOG, "pg_user", context -> streamRoles(context).filter(Role::canLogin))
        .addColumn("usename", NAME, Role::name)
        .addColumn("usesysid", OID, Role::id)
        .addConstants(BOOLEAN, false, "usecreatedb")
        .addColumn("usesuper", BOOLEAN, role -> role.hasPrivilege(Privilege.SUPERUSER));
  }

  private static RelationDefinition<?> defineMemberships() {
    return RelationDefinition.defineCatalog(
            "pg_auth_members",
            catalog -> catalog.streamObjects(Role.class).flatMap(RoleCatalogs::streamMemberships))
        .addColumn("roleid", OID, Membership::roleOid)
        .addColumn("member", OID, Membership::memberOid)
        .addConstants(OID, Oids.ROLE, "grantor")
        .addConstants(BOOLEAN, false, "admin_option");
  }

  private static Stream<Membership> streamMemberships(Role member) {
    var owner = new Role((int) Oids.ROLE, Privileges.OWNER_NAME, true, null, List.of());
    return Stream.concat(Stream.of(owner), PREDEFINED_ROLES.stream())
        .filter(granted -> member.privileges().contains(Privileges.findByRoleName(granted.name())))
        .map(granted -> new Membership(granted.id(), member.id()));
  }
}
