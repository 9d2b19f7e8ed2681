package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A user with a password and privileges of its own.
 *
 * @param scramSecret in the format of PostgreSQL's {@code rolpassword}; null without a password
 * @param privileges distinct, and in the order of their declaration
 * @param connectionLimit the sessions that the role may have in the cluster; null for any number
 * @param settings the defaults of its sessions
 * @param grants its privileges on single relations
 */
@Tag(1)
@Since(3)
public record Role(
    int id,
    String name,
    boolean canLogin,
    @Nullable String scramSecret,
    List<Privilege> privileges,
    @Since(5) @Nullable Integer connectionLimit,
    @Since(5) List<SettingValue> settings,
    @Since(5) List<Grant> grants)
    implements CatalogObject {
  /** What a role may do. Each applies to all tables. */
  public enum Privilege {
    @Tag(0)
    READ_DATA,
    @Tag(1)
    WRITE_DATA,
    /** Includes reading and writing, and allows DDL. */
    @Tag(2)
    OWN_SCHEMA,
    @Tag(3)
    READ_ACTIVITY,
    @Tag(4)
    SIGNAL_SESSIONS,
    /** Includes all others, and allows changes to roles. */
    @Tag(5)
    SUPERUSER,
    /** Allows connecting, and reading the cluster's state without any data. */
    @Tag(6)
    @Since(5)
    MONITOR,
    /** Allows replication slots, which read all published data. */
    @Tag(10)
    @Since(5)
    REPLICATION
  }

  @Since(5)
  public record SettingValue(String name, String value) {}

  public Role(
      int id,
      String name,
      boolean canLogin,
      @Nullable String scramSecret,
      List<Privilege> privileges) {
    this(
        id,
        name,
        canLogin,
        scramSecret,
        privileges,
        /* connectionLimit= */ null,
        List.of(),
        List.of());
  }

  public Role withSettings(List<SettingValue> newSettings) {
    return new Role(
        id, name, canLogin, scramSecret, privileges, connectionLimit, newSettings, grants);
  }

  public Role withGrants(Collection<Grant> newGrants) {
    return new Role(
        id,
        name,
        canLogin,
        scramSecret,
        privileges,
        connectionLimit,
        settings,
        List.copyOf(newGrants));
  }

  public boolean hasPrivilege(Privilege privilege) {
    boolean concernsData = privilege == Privilege.READ_DATA || privilege == Privilege.WRITE_DATA;
    return privileges.contains(privilege)
        || privileges.contains(Privilege.SUPERUSER)
        || (privilege == Privilege.READ_ACTIVITY && privileges.contains(Privilege.MONITOR))
        || (concernsData && privileges.contains(Privilege.OWN_SCHEMA));
  }

  public Role withPrivilege(Privilege changed, boolean granted) {
    List<Privilege> held =
        Stream.of(Privilege.values())
            .filter(privilege -> privilege == changed ? granted : privileges.contains(privilege))
            .toList();
    return new Role(id, name, canLogin, scramSecret, held, connectionLimit, settings, grants);
  }

  @Override
  public String toString() {
    return "role " + name;
  }
}
