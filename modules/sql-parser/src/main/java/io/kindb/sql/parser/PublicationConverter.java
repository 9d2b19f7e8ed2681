package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlCommand.PublicationCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts CREATE, ALTER and DROP of publications. */
final class PublicationConverter extends TokenReader {
  private PublicationConverter(List<SqlToken> tokens) {
    super(tokens, "publications");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable DdlStatement convertStatement(List<SqlToken> tokens) {
    var prefix = new PublicationConverter(tokens.subList(0, Math.min(2, tokens.size())));
    return prefix.acceptWord("create", "alter", "drop") && prefix.acceptWord("publication")
        ? new PublicationConverter(tokens).readStatement()
        : null;
  }

  private DdlStatement readStatement() {
    tokenIndex = 2;
    DdlCommand command =
        switch (tokens.getFirst().getText()) {
          case "create" -> readCreate();
          case "alter" -> readAlter();
          default -> readDrop();
        };
    if (hasNext()) {
      throw createUnsupportedError();
    }
    return new DdlStatement(command, tokens.getFirst().getSourceText(tokens.get(tokenIndex - 1)));
  }

  private DdlCommand readCreate() {
    String name = readName();
    boolean hasTables = acceptWord("for");
    boolean hasAllTables = hasTables && acceptWord("all") && acceptWord("tables");
    return new PublicationCommand.Create(
        name,
        hasAllTables,
        hasTables && !hasAllTables ? readTables() : List.of(),
        acceptWord("with") ? readOptions() : null);
  }

  private DdlCommand readAlter() {
    String name = readName();
    if (acceptWord("rename") && acceptWord("to")) {
      return new PublicationCommand.SetProperties(name, readName(), null);
    }
    if (!isWord("add", "set", "drop")) {
      throw createUnsupportedError();
    }
    var action = PublicationCommand.TableAction.valueOf(readName().toUpperCase(Locale.ROOT));
    return isWord("(")
        ? new PublicationCommand.SetProperties(name, name, readOptions())
        : new PublicationCommand.AlterTables(name, action, readTables());
  }

  private DdlCommand readDrop() {
    boolean ifExists = acceptWord("if") && acceptWord("exists");
    var command = new PublicationCommand.Remove(readNames(), ifExists);
    acceptWord("cascade", "restrict");
    return command;
  }

  private List<QualifiedName> readTables() {
    var names = new ArrayList<QualifiedName>();
    do {
      if (!acceptWord("table") && isWord("tables")) {
        throw SqlException.createUnsupported("TABLES IN SCHEMA in a publication");
      }
      acceptWord("only");
      String name = readName();
      names.add(acceptWord(".") ? new QualifiedName(name, readName()) : QualifiedName.of(name));
      if (isWord("(", "where")) {
        throw SqlException.createUnsupported("a column list or row filter in a publication");
      }
    } while (acceptWord(","));
    return names;
  }

  /** Returns the value of {@code publish}. The other option concerns only partitioned tables. */
  private @Nullable String readOptions() {
    String publish = null;
    acceptWord("(");
    do {
      String name = readName();
      String value = acceptWord("=") ? readName() : "true";
      if (name.equals("publish")) {
        publish = value;
      } else if (!name.equals("publish_via_partition_root")) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "unrecognized publication parameter: \"%s\"".formatted(name));
      }
    } while (acceptWord(","));
    acceptWord(")");
    return publish;
  }
}
