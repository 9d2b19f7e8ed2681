package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts CREATE EXTENSION. */
final class ExtensionConverter extends TokenReader {

  private ExtensionConverter(List<SqlToken> tokens) {
    super(tokens, "extensions");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable DdlStatement convertStatement(List<SqlToken> tokens) {
    var prefix = new ExtensionConverter(tokens.subList(0, Math.min(2, tokens.size())));
    return prefix.acceptWord("create") && prefix.acceptWord("extension")
        ? new ExtensionConverter(tokens).readCreateExtension()
        : null;
  }

  private DdlStatement readCreateExtension() {
    tokenIndex = 2;
    boolean ifNotExists = acceptWord("if") && acceptWord("not") && acceptWord("exists");
    String name = readName();
    String notice =
        ifNotExists && name.equals("plpgsql")
            ? "extension \"plpgsql\" already exists, skipping"
            : BuiltInExtensions.findNotice(name);
    if (notice == null) {
      throw tokens
          .getFirst()
          .addPosition(SqlException.createUnsupported("the extension \"%s\"".formatted(name)));
    }
    acceptWord("with");
    if (acceptWord("schema")) {
      readName(); // The objects are found under every search path.
    }
    return createStatement(new DdlCommand.Skipped("CREATE EXTENSION", notice));
  }

  private DdlStatement createStatement(DdlCommand command) {
    if (hasNext()) {
      throw createUnsupportedError();
    }
    return new DdlStatement(command, tokens.getFirst().getSourceText(tokens.get(tokenIndex - 1)));
  }
}
