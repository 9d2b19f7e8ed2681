package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.Statement;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts the two uses of PL/pgSQL that migration tools generate: a DO block that makes one schema
 * change idempotent, and the conditional installation of the language.
 */
final class ProceduralConverter extends TokenReader {
  /**
   * The conditions are those that only the binding of a statement raises, before it has effects.
   */
  private static final Pattern BLOCK =
      Pattern.compile(
          """
          \\s*+ begin \\s++ (?<statement> (?:create|alter|drop) \\s [^;]++) ; \\s*+
          exception \\s++ when \\s++ (?<condition> (?:duplicate|undefined)_(?:object|table|column))
          \\s++ then \\s++ null \\s*+ ; \\s*+ end \\s*+ ;? \\s*+
          """,
          Pattern.CASE_INSENSITIVE | Pattern.COMMENTS);

  private ProceduralConverter(List<SqlToken> tokens) {
    super(tokens, "extensions or code blocks");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable DdlStatement convertStatement(List<SqlToken> tokens) {
    var prefix = new ProceduralConverter(tokens.subList(0, Math.min(2, tokens.size())));
    if (prefix.acceptWord("do")) {
      return new ProceduralConverter(tokens).readBlock();
    }
    return prefix.acceptWord("create") && prefix.acceptWord("extension")
        ? new ProceduralConverter(tokens).readCreateExtension()
        : null;
  }

  private DdlStatement readBlock() {
    acceptWord("do");
    Matcher block = BLOCK.matcher(readName());
    if (!block.matches()
        || !(parseNested(block.group("statement"))
            instanceof DdlStatement(DdlCommand command, String _, boolean concurrent))
        || concurrent
        || command instanceof DdlCommand.DatabaseCommand
        || command instanceof DdlCommand.RoleCommand) {
      throw SqlException.createUnsupported("this DO block")
          .withField(
              SqlException.Field.HINT,
              "The only form is BEGIN, one change of a table, index or type; EXCEPTION WHEN duplicate_object THEN NULL; END.");
    }
    return createStatement(
        new DdlCommand.Guarded(
            command, SqlState.valueOf(block.group("condition").toUpperCase(Locale.ROOT))));
  }

  private Statement parseNested(String sql) {
    try {
      return SqlParser.parseStatements(sql).getFirst();
    } catch (SqlException exception) {
      throw tokens.get(tokenIndex - 1).addPosition(exception);
    }
  }

  private DdlStatement readCreateExtension() {
    tokenIndex = 2;
    boolean ifNotExists = acceptWord("if") && acceptWord("not") && acceptWord("exists");
    String name = readName();
    String notice =
        ifNotExists && name.equals("plpgsql")
            ? "PL/pgSQL is not available, skipping"
            : BuiltInExtensions.findNotice(name);
    if (notice == null) {
      throw tokens.getFirst().addPosition(SqlException.createUnsupported("CREATE EXTENSION"));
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
