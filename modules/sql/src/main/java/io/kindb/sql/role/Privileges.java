package io.kindb.sql.role;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Grant;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Role;
import io.kindb.catalog.Role.Privilege;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.expression.EvaluationContext;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The privileges of one user under one catalog version. */
public final class Privileges {
  /** The role id of a session that has proved the cluster's password, under any user name. */
  public static final int ADMINISTRATOR_ID = 0;

  /** The superuser that owns every table. */
  public static final String OWNER_NAME = "kindb";

  /** Replaces a text that the user may not read. */
  public static final String HIDDEN_TEXT = "<insufficient privilege>";

  private static final Set<Privilege> OWNER_PRIVILEGES =
      Set.of(Privilege.READ_DATA, Privilege.WRITE_DATA, Privilege.OWN_SCHEMA);

  private final Set<Privilege> granted = EnumSet.noneOf(Privilege.class);
  private final Catalog catalog;
  private final List<Grant> grants;
  private @Nullable Set<Grant> grantSet;

  /** Leads to {@link #catalog} from the one with {@link #renamesVersion}. */
  private @Nullable GrantRenames renames;

  private long renamesVersion;
  private boolean isInDefinerCall;

  /** A role that has been dropped has no privilege. */
  public Privileges(Catalog catalog, int roleId) {
    this.catalog = catalog;
    Optional<Role> role =
        catalog.streamObjects(Role.class).filter(other -> other.id() == roleId).findAny();
    grants = role.map(Role::grants).orElse(List.of());
    for (Privilege privilege : Privilege.values()) {
      if (roleId == ADMINISTRATOR_ID || (role.isPresent() && role.get().hasPrivilege(privilege))) {
        granted.add(privilege);
      }
    }
  }

  public static Privileges of(EvaluationContext context) {
    var privileges = new Privileges(context.getRoleCatalog(), context.getRoleId());
    privileges.isInDefinerCall = context.findDefinerName() != null;
    return privileges;
  }

  /**
   * A SECURITY DEFINER function runs with its caller's privileges, and only while its owner's would
   * give the same result. Any owner is a member of {@link #OWNER_NAME}; its other privileges are
   * not recorded.
   */
  public static SqlException createDefinerError(String operation) {
    return new DefinerException()
        .withField(SqlException.Field.DETAIL, "The function needs " + operation + ".")
        .withField(
            SqlException.Field.HINT,
            "Declare it SECURITY INVOKER, and give its callers that privilege.");
  }

  /** Returns the privilege that membership in a built-in role gives, or null for another name. */
  public static @Nullable Privilege findByRoleName(String roleName) {
    return switch (roleName) {
      case OWNER_NAME -> Privilege.OWN_SCHEMA;
      case "pg_read_all_data" -> Privilege.READ_DATA;
      case "pg_write_all_data" -> Privilege.WRITE_DATA;
      case "pg_read_all_stats" -> Privilege.READ_ACTIVITY;
      case "pg_monitor" -> Privilege.MONITOR;
      case "pg_signal_backend" -> Privilege.SIGNAL_SESSIONS;
      default -> null;
    };
  }

  /** See {@link #createDefinerError} for the result of {@link #of} in such a function. */
  public boolean hasPrivilege(Privilege privilege) {
    boolean isGranted = granted.contains(privilege);
    if (isInDefinerCall && !(isGranted && OWNER_PRIVILEGES.contains(privilege))) {
      throw createDefinerError(describeRequirement(privilege));
    }
    return isGranted;
  }

  /** Throws 42501, naming {@code operation}, unless the user has {@code privilege}. */
  public void checkPrivilege(Privilege privilege, String operation) {
    if (!hasPrivilege(privilege)) {
      throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for " + operation)
          .withField(
              SqlException.Field.HINT, "It requires " + describeRequirement(privilege) + ".");
    }
  }

  /** Throws 42501 unless the user may read data, or may monitor and {@code readsData} is false. */
  public void checkDatabaseAccess(String databaseName, boolean readsData) {
    if (!hasPrivilege(Privilege.READ_DATA) && (readsData || !hasPrivilege(Privilege.MONITOR))) {
      checkPrivilege(Privilege.READ_DATA, "database " + databaseName);
    }
  }

  /** Returns whether the user has a privilege on a single relation of the database. */
  public boolean hasGrants(int databaseId) {
    return !grants.isEmpty()
        && grants.stream().anyMatch(grant -> grant.namespace().databaseId() == databaseId);
  }

  /**
   * Returns whether the user has {@code required}, for its relation or for all.
   *
   * @param statementCatalog the catalog in which {@code required} names that relation
   * @throws SqlException with SQLSTATE 40001 if the relation's grants have ended with it
   */
  public boolean hasGrant(Grant required, Catalog statementCatalog) {
    if (statementCatalog.version() == catalog.version()
        || grants.isEmpty()
        || hasGrantOnAllTables(required)) {
      return hasGrant(required);
    }
    if (renames == null || renamesVersion != statementCatalog.version()) {
      renames = new GrantRenames(statementCatalog, catalog);
      renamesVersion = statementCatalog.version();
    }
    return hasGrant(
        renames
            .renameGrant(required)
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "relation \"%s\" was dropped or replaced after catalog version %d"
                            .formatted(required.relationName(), statementCatalog.version()))));
  }

  /** Throws 42501 unless {@link #hasGrant(Grant, Catalog)} holds. */
  public void checkGrant(Grant required, Catalog statementCatalog) {
    if (!hasGrant(required, statementCatalog)) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied for relation " + required.relationName())
          .withField(SqlException.Field.HINT, "It requires the privilege " + required.kind() + ".");
    }
  }

  private boolean hasGrant(Grant required) {
    if (grantSet == null) {
      grantSet = Set.copyOf(grants);
    }
    return hasGrantOnAllTables(required) || grantSet.contains(required);
  }

  private boolean hasGrantOnAllTables(Grant required) {
    return hasPrivilege(
        required.kind() == Grant.Kind.SELECT ? Privilege.READ_DATA : Privilege.WRITE_DATA);
  }

  /** Removes the values of a row that the user may not read from a constraint's {@code error}. */
  public void hideRowValues(SqlException error, int databaseId) {
    Map<SqlException.Field, String> fields = error.getFields();
    if (error.getSqlState().getCode().startsWith("23")
        && !hasGrant(
            new Grant(
                new NamespaceKey(databaseId, fields.getOrDefault(SqlException.Field.SCHEMA, "")),
                fields.getOrDefault(SqlException.Field.TABLE, ""),
                Grant.Kind.SELECT))) {
      error.withoutField(SqlException.Field.DETAIL);
    }
  }

  private static String describeRequirement(Privilege privilege) {
    return switch (privilege) {
      case READ_DATA -> "membership in pg_read_all_data";
      case WRITE_DATA -> "membership in pg_write_all_data";
      case OWN_SCHEMA -> "membership in " + OWNER_NAME;
      case READ_ACTIVITY -> "membership in pg_read_all_stats";
      case SIGNAL_SESSIONS -> "membership in pg_signal_backend";
      case MONITOR -> "membership in pg_monitor";
      case SUPERUSER -> "a superuser";
      case REPLICATION -> "the REPLICATION attribute";
    };
  }
}
