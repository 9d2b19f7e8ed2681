package io.kindb.sql.ddl;

import io.kindb.catalog.Role;
import io.kindb.catalog.Role.Privilege;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DdlCommand.RoleCommand;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.role.ScramSecret;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds the statements that change roles. */
final class RoleCommands {
  private static final int MAX_ROLE_COUNT = 1_000;
  private static final int MAX_PASSWORD_LENGTH = 1_024;
  private static final int MAX_SETTINGS_LENGTH = 4_096;

  private final CatalogDraft draft;
  private final EvaluationContext context;

  RoleCommands(CatalogDraft draft, EvaluationContext context) {
    this.draft = draft;
    this.context = context;
  }

  void bindCommand(RoleCommand command) {
    if (!changesOwnPasswordOrSetting(command)) {
      new Privileges(draft.getBase(), context.getRoleId())
          .checkPrivilege(
              command instanceof RoleCommand.SetPrivileges
                  ? Privilege.OWN_SCHEMA
                  : Privilege.SUPERUSER,
              command.getCommandTag());
    }
    switch (command) {
      case RoleCommand.Create create -> createRole(create);
      case RoleCommand.Alter(String name, RoleCommand.Attributes attributes) ->
          applyAttributes(resolveRole(name == null ? context.getUserName() : name), attributes);
      case RoleCommand.Configure configure -> changeSetting(configure);
      case RoleCommand.Remove(List<String> names, boolean ifExists) ->
          names.forEach(name -> dropRole(name, ifExists));
      case RoleCommand.SetMembership membership -> setMembership(membership);
      case RoleCommand.SetPrivileges change ->
          new GrantCommands(draft)
              .applyChange(change, change.roleNames().stream().map(this::resolveRole).toList());
    }
  }

  /** The session has checked the setting, and joined its values into one. */
  private void changeSetting(RoleCommand.Configure command) {
    Role role = resolveRole(Objects.requireNonNullElse(command.name(), context.getUserName()));
    String settingName = command.settingName();
    var settings = new ArrayList<>(role.settings());
    settings.removeIf(
        setting -> settingName == null || setting.name().equalsIgnoreCase(settingName));
    if (settingName != null && !command.values().isEmpty()) {
      settings.add(new Role.SettingValue(settingName, command.values().getFirst()));
    }
    if (settings.stream()
            .mapToLong(setting -> (long) setting.name().length() + setting.value().length())
            .sum()
        > MAX_SETTINGS_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the settings of a role can have at most " + MAX_SETTINGS_LENGTH + " characters");
    }
    draft.putObject(role.withSettings(settings));
  }

  private boolean changesOwnPasswordOrSetting(RoleCommand command) {
    return switch (command) {
      case RoleCommand.Alter(String name, RoleCommand.Attributes attributes) ->
          attributes.canLogin() == null
              && attributes.superuser() == null
              && attributes.replication() == null
              && attributes.connectionLimit() == null
              && isOwnRole(name);
      case RoleCommand.Configure configure -> isOwnRole(configure.name());
      default -> false;
    };
  }

  private boolean isOwnRole(@Nullable String name) {
    return findRole(name == null ? context.getUserName() : name)
        .filter(role -> role.id() == context.getRoleId())
        .isPresent();
  }

  private void createRole(RoleCommand.Create create) {
    String name = create.name();
    if (name.startsWith("pg_") || name.equals("public") || name.equals("none")) {
      throw new SqlException(
          SqlState.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
    }
    if (name.equals(Privileges.OWNER_NAME) || findRole(name).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
    }
    if (draft.getBase().streamObjects(Role.class).count() >= MAX_ROLE_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a cluster can have at most " + MAX_ROLE_COUNT + " roles");
    }
    applyAttributes(
        new Role(draft.allocateId(), name, false, null, List.of()), create.attributes());
    setMembership(new RoleCommand.SetMembership(true, create.grantedNames(), List.of(name)));
  }

  private void applyAttributes(Role role, RoleCommand.Attributes attributes) {
    String password = attributes.password();
    Integer connectionLimit =
        attributes.connectionLimit() == null
            ? role.connectionLimit()
            : attributes.connectionLimit();
    var changed =
        new Role(
            role.id(),
            role.name(),
            Objects.requireNonNullElse(attributes.canLogin(), role.canLogin()),
            password == null ? role.scramSecret() : convertPassword(password),
            role.privileges(),
            Objects.equals(connectionLimit, -1) ? null : connectionLimit,
            role.settings(),
            role.grants());
    if (attributes.replication() != null) {
      changed = changed.withPrivilege(Privilege.REPLICATION, attributes.replication());
    }
    Boolean superuser = attributes.superuser();
    draft.putObject(
        superuser == null ? changed : changed.withPrivilege(Privilege.SUPERUSER, superuser));
  }

  /** As in PostgreSQL, a password that already has the form of a secret is stored as it is. */
  private @Nullable String convertPassword(String password) {
    if (password.length() > MAX_PASSWORD_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a password can have at most " + MAX_PASSWORD_LENGTH + " characters");
    }
    if (password.matches("md5[0-9a-f]{32}")) {
      throw SqlException.createUnsupported("an MD5 password");
    }
    if (password.isEmpty()) {
      return null;
    }
    var salt = new byte[ScramSecret.SALT_BYTES];
    context.getRandom().nextBytes(salt);
    return ScramSecret.parseSecret(password)
        .orElseGet(() -> ScramSecret.deriveSecret(ScramSecret.preparePassword(password), salt))
        .formatSecret();
  }

  private void dropRole(String name, boolean ifExists) {
    if (Privileges.findByRoleName(name) == null && findRole(name).isEmpty()) {
      draft.skipOrThrow(ifExists, createUndefinedError(name));
      return;
    }
    int roleId = resolveRole(name).id();
    if (roleId == context.getRoleId()) {
      throw new SqlException(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
    }
    draft.removeObject(roleId);
  }

  private void setMembership(RoleCommand.SetMembership membership) {
    for (String grantedName : membership.grantedNames()) {
      Privilege privilege = Privileges.findByRoleName(grantedName);
      if (privilege == null) {
        throw grantedName.startsWith("pg_") || findRole(grantedName).isPresent()
            ? SqlException.createUnsupported("membership in the role \"" + grantedName + "\"")
            : createUndefinedError(grantedName);
      }
      for (String memberName : membership.memberNames()) {
        draft.putObject(resolveRole(memberName).withPrivilege(privilege, membership.grants()));
      }
    }
  }

  private Role resolveRole(String name) {
    if (Privileges.findByRoleName(name) != null) {
      throw SqlException.createUnsupported("changing the built-in role \"" + name + "\"");
    }
    return findRole(name).orElseThrow(() -> createUndefinedError(name));
  }

  private Optional<Role> findRole(String name) {
    return draft.getCatalog().findObject(Role.class, name);
  }

  /** The built-in owner owns every relation, so a valid OWNER TO changes nothing. */
  void checkNewOwner(@Nullable String name) {
    if (name == null || name.equals(context.getUserName()) || name.equals(Privileges.OWNER_NAME)) {
      return;
    }
    if (!resolveRole(name).hasPrivilege(Privilege.OWN_SCHEMA)) {
      throw SqlException.createUnsupported(
          "an owner that is no member of " + Privileges.OWNER_NAME);
    }
  }

  private static SqlException createUndefinedError(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name));
  }
}
