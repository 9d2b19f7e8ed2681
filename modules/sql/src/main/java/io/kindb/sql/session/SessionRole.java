package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Role;
import io.kindb.catalog.SchemaRegistry;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.sql.role.DatabaseAccess;
import io.kindb.sql.role.Privileges;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The privileges of one session, under the node's newest catalog. A statement checks them after it
 * has chosen its catalog version, which is thus no newer. So if a revocation has been acknowledged,
 * the statement either sees it or is refused by the fence and checks again (I13).
 */
final class SessionRole {
  private final SchemaRegistry schemas;
  private final int roleId;
  private long catalogVersion;
  private @Nullable Privileges privileges;
  private long accessVersion;
  private @Nullable String accessToken;
  private @Nullable DatabaseAccess access;
  private int definerCallCount;

  SessionRole(SchemaRegistry schemas, int roleId) {
    this.schemas = schemas;
    this.roleId = roleId;
  }

  int getId() {
    return roleId;
  }

  Privileges getPrivileges() {
    if (privileges == null || catalogVersion != schemas.getLatestVersion()) {
      Catalog catalog = getCatalog();
      catalogVersion = catalog.version();
      privileges = new Privileges(catalog, roleId);
    }
    return privileges;
  }

  DatabaseAccess getAccess(int databaseId, @Nullable String token) {
    if (access == null
        || accessVersion != schemas.getLatestVersion()
        || !Objects.equals(token, accessToken)) {
      Catalog catalog = getCatalog();
      accessVersion = catalog.version();
      accessToken = token;
      access = DatabaseAccess.create(catalog, databaseId, roleId, token);
    }
    return access;
  }

  /** Returns {@code defaults} with the values of ALTER ROLE ... SET. */
  Settings applySettings(Settings defaults) {
    Settings settings = defaults;
    for (Role.SettingValue setting : findRole().map(Role::settings).orElse(List.of())) {
      settings = settings.withValue(setting.name(), setting.value());
    }
    return settings;
  }

  Optional<Role> findRole() {
    return getCatalog().streamObjects(Role.class).filter(role -> role.id() == roleId).findAny();
  }

  /** Applies to another role than this one. Only a superuser may signal a superuser's session. */
  boolean acceptsSignalFrom(int senderRoleId) {
    return new Privileges(getCatalog(), senderRoleId)
        .hasPrivilege(
            getPrivileges().hasPrivilege(Role.Privilege.SUPERUSER)
                ? Role.Privilege.SUPERUSER
                : Role.Privilege.SIGNAL_SESSIONS);
  }

  boolean isInDefinerCall() {
    return definerCallCount > 0;
  }

  /** Runs the {@code call} of a SECURITY DEFINER function. No other call may overlap it. */
  <T> Promise<T> runDefinerCall(Supplier<Promise<T>> call) {
    definerCallCount++;
    return Promise.start(call).andFinally(() -> definerCallCount--);
  }

  /** Runs a {@code check} that the owner of a running SECURITY DEFINER function would pass. */
  void checkDataPrivileges(Consumer<Privileges> check) {
    try {
      check.accept(getPrivileges());
    } catch (SqlException error) {
      throw isInDefinerCall() && error.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE
          ? Privileges.createDefinerError("what its caller lacks: " + error.getMessage())
          : error;
    }
  }

  boolean isAdministrator() {
    return roleId == Privileges.ADMINISTRATOR_ID;
  }

  Catalog getCatalog() {
    return requireNonNull(schemas.findLatestSchema()).getCatalog();
  }
}
