package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DdlCommand.RoleCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SessionStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Converts the statements on roles. */
final class RoleConverter extends TokenReader {
  /** Every role has these attributes. */
  private static final Set<String> FIXED_ATTRIBUTES =
      Set.of("inherit", "nocreatedb", "nocreaterole", "nobypassrls");

  private @Nullable Boolean canLogin;
  private @Nullable Boolean superuser;
  private @Nullable Boolean replication;
  private @Nullable String password;
  private @Nullable Integer connectionLimit;

  private RoleConverter(List<SqlToken> tokens) {
    super(tokens, "roles");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable DdlStatement convertStatement(List<SqlToken> tokens) {
    var converter = new RoleConverter(tokens.subList(0, Math.min(2, tokens.size())));
    boolean concernsRoles =
        converter.acceptWord("grant", "revoke")
            || (converter.acceptWord("create", "alter", "drop")
                && converter.acceptWord("role", "user"));
    return concernsRoles ? new RoleConverter(tokens).readStatement() : null;
  }

  private DdlStatement readStatement() {
    RoleCommand command =
        switch (tokens.get(tokenIndex++).getText()) {
          case "create" -> readCreate();
          case "alter" -> readAlter();
          case "drop" -> readDrop();
          case "grant" -> readMembership(true, "to");
          default -> readMembership(false, "from");
        };
    if (hasNext()) {
      throw createUnsupportedError();
    }
    // Schema changes are listed with their text, which must not hold the password.
    String sql = tokens.getFirst().getSourceText(tokens.get(tokenIndex - 1));
    return new DdlStatement(command, LiteralMasker.maskLiterals(sql));
  }

  private RoleCommand readCreate() {
    boolean isUser = tokens.get(tokenIndex++).getText().equals("user");
    String name = readName();
    readAttributes();
    List<String> grantedNames = List.of();
    if (acceptWord("in") && acceptWord("role", "group")) {
      grantedNames = readNames();
      readAttributes();
    }
    return new RoleCommand.Create(
        name,
        new RoleCommand.Attributes(
            Objects.requireNonNullElse(canLogin, isUser),
            superuser,
            replication,
            password,
            connectionLimit),
        grantedNames);
  }

  private RoleCommand readAlter() {
    tokenIndex++;
    String name = acceptWord("current_user", "current_role", "session_user") ? null : readName();
    if (isWord("set", "reset")) {
      return readSetting(name);
    }
    readAttributes();
    return new RoleCommand.Alter(
        name,
        new RoleCommand.Attributes(canLogin, superuser, replication, password, connectionLimit));
  }

  /** The rest of the statement has the syntax of SET or RESET. */
  private RoleCommand readSetting(@Nullable String roleName) {
    SqlToken first = tokens.get(tokenIndex);
    while (hasNext()) {
      if (isWord("from")) {
        throw createUnsupportedError();
      }
      tokenIndex++;
    }
    return switch (SqlParser.parseStatements(first.getSourceText(tokens.get(tokenIndex - 1)))
        .getFirst()) {
      case SessionStatement.SetParameter set ->
          new RoleCommand.Configure(roleName, set.name(), set.values());
      case SessionStatement.ResetParameter reset ->
          new RoleCommand.Configure(roleName, reset.name(), List.of());
      default -> throw createUnsupportedError();
    };
  }

  private int readConnectionLimit() {
    String text = (acceptWord("-") ? "-" : acceptWord("+") ? "+" : "") + readName();
    if (!text.matches("-0*[01]|\\+?\\d{1,9}")) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + text);
    }
    return Integer.parseInt(text);
  }

  private RoleCommand readDrop() {
    tokenIndex++;
    boolean ifExists = acceptWord("if") && acceptWord("exists");
    return new RoleCommand.Remove(readNames(), ifExists);
  }

  private RoleCommand readMembership(boolean grants, String preposition) {
    if (tokens.stream().anyMatch(token -> token.getType() == SQLParser.ON)) {
      return readPrivileges(grants, preposition);
    }
    List<String> grantedNames = readNames();
    if (!acceptWord(preposition)) {
      throw createUnsupportedError();
    }
    return new RoleCommand.SetMembership(grants, grantedNames, readNames());
  }

  private RoleCommand readPrivileges(boolean grants, String preposition) {
    List<String> privilegeNames = acceptWord("all") ? List.of() : readNames();
    acceptWord("privileges");
    if (!acceptWord("on")) {
      throw createUnsupportedError();
    }
    boolean concernsAll = acceptWord("all");
    String objectKind =
        isWord("table", "sequence", "schema", "database")
                || (concernsAll && isWord("tables", "sequences"))
            ? readName()
            : "table";
    if (concernsAll && !(acceptWord("in") && acceptWord("schema"))) {
      throw createUnsupportedError();
    }
    var names = new ArrayList<QualifiedName>();
    do {
      String name = readName();
      names.add(acceptWord(".") ? new QualifiedName(name, readName()) : QualifiedName.of(name));
    } while (acceptWord(","));
    if (!acceptWord(preposition)) {
      throw createUnsupportedError();
    }
    List<String> roleNames = readNames();
    if (roleNames.contains("public")) {
      throw SqlException.createUnsupported("a privilege of PUBLIC");
    }
    acceptWord("restrict", "cascade");
    return new RoleCommand.SetPrivileges(grants, privilegeNames, objectKind, names, roleNames);
  }

  private void readAttributes() {
    acceptWord("with");
    while (hasNext()) {
      String word = tokens.get(tokenIndex).getText();
      if (acceptWord("login", "nologin")) {
        canLogin = requireUnset(canLogin, word.equals("login"));
      } else if (acceptWord("superuser", "nosuperuser")) {
        superuser = requireUnset(superuser, word.equals("superuser"));
      } else if (acceptWord("replication", "noreplication")) {
        replication = requireUnset(replication, word.equals("replication"));
      } else if (acceptWord("password")) {
        password =
            requireUnset(password, acceptWord("null") ? "" : tokens.get(tokenIndex++).getText());
      } else if (acceptWord("connection") && acceptWord("limit")) {
        connectionLimit = requireUnset(connectionLimit, readConnectionLimit());
      } else if (FIXED_ATTRIBUTES.contains(word) || word.equals("encrypted")) {
        tokenIndex++;
      } else {
        return;
      }
    }
  }

  private <T> T requireUnset(@Nullable T previous, T value) {
    if (previous != null) {
      throw tokens
          .get(tokenIndex - 1)
          .addPosition(new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options"));
    }
    return value;
  }
}
