package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts CREATE and DROP of databases and schemas, and the lock of a database. */
final class NamespaceConverter extends TokenReader {
  /** The values of the options of CREATE DATABASE that describe every KinDB database. */
  private static final Map<String, String> PATTERNS_BY_OPTION =
      Map.of(
          "encoding",
          "(?i)utf-?8|unicode",
          "template",
          "template[01]|default",
          "locale",
          "C|POSIX|C\\.(?i)utf-?8",
          "lc_collate",
          "C|POSIX|C\\.(?i)utf-?8",
          "lc_ctype",
          "C|POSIX|C\\.(?i)utf-?8");

  private NamespaceConverter(List<SqlToken> tokens) {
    super(tokens, "databases or schemas");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable DdlStatement convertStatement(List<SqlToken> tokens) {
    var prefix = new NamespaceConverter(tokens.subList(0, Math.min(2, tokens.size())));
    if (prefix.acceptWord("alter")) {
      return prefix.acceptWord("database") ? new NamespaceConverter(tokens).readLock() : null;
    }
    return prefix.acceptWord("create", "drop") && prefix.acceptWord("database", "schema")
        ? new NamespaceConverter(tokens).readStatement()
        : null;
  }

  private DdlStatement readStatement() {
    boolean creates = readName().equals("create");
    boolean concernsDatabase = readName().equals("database");
    boolean conditional =
        acceptWord("if") && (!creates || acceptWord("not")) && acceptWord("exists");
    DdlCommand command;
    if (concernsDatabase) {
      command = creates ? readCreateDatabase() : readDropDatabase(conditional);
    } else if (creates) {
      command = readCreateSchema(conditional);
    } else {
      command =
          new DdlCommand.DropSchemas(
              readNames(), conditional, !acceptWord("restrict") && acceptWord("cascade"));
    }
    return finishStatement(command);
  }

  /** Returns null for any other ALTER DATABASE. */
  private @Nullable DdlStatement readLock() {
    tokenIndex = 2;
    String name = readName();
    boolean sets = isWord("set");
    if (!(acceptWord("set", "reset")
        && acceptWord("kindb")
        && acceptWord(".")
        && acceptWord("lock"))) {
      return null;
    }
    if (!sets) {
      return finishStatement(new DdlCommand.LockDatabase(name, null, false));
    }
    acceptWord("=", "to");
    String token = readName();
    if (token.isEmpty() || !acceptWord(",") || !isWord("hidden", "readable")) {
      throw createUnsupportedError();
    }
    return finishStatement(new DdlCommand.LockDatabase(name, token, readName().equals("readable")));
  }

  private DdlStatement finishStatement(DdlCommand command) {
    if (hasNext()) {
      throw createUnsupportedError();
    }
    return new DdlStatement(command, tokens.getFirst().getSourceText(tokens.get(tokenIndex - 1)));
  }

  private DdlCommand readCreateSchema(boolean ifNotExists) {
    if (isWord("authorization")) {
      throw createUnsupportedError();
    }
    return new DdlCommand.CreateSchema(
        readName(), ifNotExists, acceptWord("authorization") ? readOwner() : null);
  }

  private @Nullable String readOwner() {
    return acceptWord("current_user", "current_role", "session_user") ? null : readName();
  }

  private DdlCommand readCreateDatabase() {
    String name = readName();
    String owner = null;
    acceptWord("with");
    while (isWord("owner", "encoding", "template", "locale", "lc_collate", "lc_ctype")) {
      String option = readName();
      acceptWord("=");
      String value = readName();
      String pattern = PATTERNS_BY_OPTION.get(option);
      if (pattern == null) {
        owner = value;
      } else if (!value.matches(pattern)) {
        throw SqlException.createUnsupported("a database with %s \"%s\"".formatted(option, value));
      }
    }
    return new DdlCommand.DatabaseCommand.Create(name, owner);
  }

  private DdlCommand readDropDatabase(boolean ifExists) {
    String name = readName();
    acceptWord("with");
    return new DdlCommand.DatabaseCommand.Remove(
        name, ifExists, acceptWord("(") && acceptWord("force") && acceptWord(")"));
  }
}
