package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.ast.Procedure.Iteration;
import io.kindb.sql.ast.Procedure.Source;
import io.kindb.sql.ast.Procedure.Sql;
import io.kindb.sql.ast.Procedure.Target;
import io.kindb.sql.ast.Procedure.VariableType;
import io.kindb.sql.ast.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses PL/pgSQL. It finds where each piece of SQL ends, but does not parse those. */
public final class ProcedureParser extends ClauseReader {
  public static final int MAX_TEXT_LENGTH = 256 << 10;

  private static final int MAX_DEPTH = 100;
  private static final String[] DECLARATION_WORDS = {"not", "default", ":=", "=", "collate"};

  private final List<Sql> statements = new ArrayList<>();
  private final List<String> conditions = new ArrayList<>();
  private int depth;

  private ProcedureParser(String body) {
    super(scanTokens(body), "PL/pgSQL");
  }

  /** The body of an SQL function has only statements, and an empty block. */
  public static Procedure.Body parseBody(String body, boolean isSql) {
    return parseText(
        body,
        text ->
            isSql
                ? new ProcedureParser(text).splitStatements()
                : new ProcedureParser(text).readBody());
  }

  /** Parses the SQL of a {@link Sql} or of EXECUTE. */
  public static List<Statement> parseStatements(String sql) {
    return parseText(sql, SqlParser::parseStatements);
  }

  /** Throws 54000 if {@code text} is too long to be parsed on an event loop. */
  public static void checkLength(String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the text of a function, DO or EXECUTE can have at most %d characters"
              .formatted(MAX_TEXT_LENGTH));
    }
  }

  /** The position of an error in {@code text} is not one in the client's statement. */
  private static <T> T parseText(String text, Function<String, T> parser) {
    checkLength(text);
    try {
      return parser.apply(text);
    } catch (SqlException error) {
      throw error.withoutField(SqlException.Field.POSITION);
    }
  }

  private Procedure.Body splitStatements() {
    for (; tokenIndex < tokens.size(); tokenIndex++) {
      if (hasNext()) {
        createSql(readText());
      }
    }
    return new Procedure.Body(
        Procedure.Conflict.USE_COLUMN,
        new Procedure.Block(null, List.of(), List.of(), List.of()),
        statements,
        conditions);
  }

  private Procedure.Body readBody() {
    Procedure.Conflict conflict = Procedure.Conflict.ERROR;
    while (acceptWord("#")) {
      if (!acceptWord("variable_conflict") || !isWord("error", "use_variable", "use_column")) {
        throw createUnsupportedError();
      }
      conflict = Procedure.Conflict.valueOf(readIdentifier().toUpperCase(Locale.ROOT));
    }
    Procedure.Block block = readBlock(readLabel());
    if (tokenIndex < tokens.size()) {
      readSemicolon();
    }
    if (tokenIndex < tokens.size()) {
      throw createSyntaxError();
    }
    return new Procedure.Body(conflict, block, statements, conditions);
  }

  private void readSemicolon() {
    if (hasNext() || tokenIndex == tokens.size()) {
      throw createSyntaxError();
    }
    tokenIndex++;
  }

  private @Nullable String readLabel() {
    if (!acceptWord("<<")) {
      return null;
    }
    String label = readIdentifier();
    requireWord(">>");
    return label;
  }

  private Sql createSql(String text) {
    statements.add(new Sql(text));
    return statements.getLast();
  }

  private Sql readExpression(String... terminators) {
    return createSql("SELECT " + readText(terminators));
  }

  private Procedure.Block readBlock(@Nullable String label) {
    var declarations = new ArrayList<Procedure.Declaration>();
    if (isWord("declare")) {
      while (!isWord("begin")) {
        if (!acceptWord("declare")) {
          declarations.add(readDeclaration());
          readSemicolon();
        }
      }
    }
    requireWord("begin");
    List<Procedure> body = readStatements();
    var handlers = new ArrayList<Procedure.Handler>();
    if (acceptWord("exception")) {
      do {
        handlers.add(readHandler());
      } while (isWord("when"));
    }
    requireWord("end");
    acceptEndLabel(label);
    return new Procedure.Block(label, declarations, body, handlers);
  }

  private void acceptEndLabel(@Nullable String label) {
    if (hasNext() && tokens.get(tokenIndex).getText().equals(label)) {
      tokenIndex++;
    }
  }

  private Procedure.Handler readHandler() {
    requireWord("when");
    var handled = new ArrayList<String>();
    do {
      handled.add(acceptWord("others") ? "others" : readCondition());
    } while (acceptWord("or"));
    requireWord("then");
    return new Procedure.Handler(handled, readStatements());
  }

  private String readCondition() {
    conditions.add(acceptWord("sqlstate") ? readString() : readIdentifier());
    return conditions.getLast();
  }

  private Procedure.Declaration readDeclaration() {
    String name = readIdentifier();
    if (acceptPhrase("alias", "for")) {
      return new Procedure.Declaration(
          name, new VariableType.Alias(readIdentifier()), false, false, null);
    }
    boolean isConstant = acceptWord("constant");
    if (isWord("cursor", "refcursor", "scroll", "no")) {
      throw SqlException.createUnsupported("a cursor in PL/pgSQL");
    }
    VariableType type = readVariableType();
    if (isWord("collate")) {
      throw createUnsupportedError();
    }
    boolean isNotNull = acceptPhrase("not", "null");
    return new Procedure.Declaration(
        name,
        type,
        isConstant,
        isNotNull,
        acceptWord("default", ":=", "=") ? readExpression() : null);
  }

  private VariableType readVariableType() {
    int startIndex = tokenIndex;
    List<String> names = readPath();
    if (acceptPhrase("%", "type")) {
      return new VariableType.Copied(names);
    }
    if (acceptPhrase("%", "rowtype")) {
      return new VariableType.TableRow(convertPath(names));
    }
    if (names.equals(List.of("record")) && !isWord("[")) {
      return new VariableType.AnyRow();
    }
    tokenIndex = startIndex;
    return new VariableType.Named(readType(DECLARATION_WORDS));
  }

  private List<Procedure> readStatements() {
    if (++depth > MAX_DEPTH) {
      throw SyntaxNode.createDepthError(tokens.get(tokenIndex - 1));
    }
    var body = new ArrayList<Procedure>();
    while (!isWord("end", "else", "elsif", "elseif", "when", "exception")) {
      if (acceptWord("get")) {
        boolean isStacked = !acceptWord("current") && acceptWord("stacked");
        requireWord("diagnostics");
        body.addAll(readList(() -> readDiagnostic(isStacked)));
      } else if (!acceptWord("null")) {
        body.add(readStatement());
      }
      readSemicolon();
    }
    depth--;
    return body;
  }

  private Procedure readDiagnostic(boolean isStacked) {
    var target = new Target(readPath());
    if (!acceptWord("=", ":=")) {
      throw createSyntaxError();
    }
    return new Procedure.Diagnostic(target, readIdentifier(), isStacked);
  }

  private Procedure readStatement() {
    String label = readLabel();
    if (isWord("declare", "begin")) {
      return readBlock(label);
    }
    if (label != null || isWord("loop", "while", "for", "foreach")) {
      return readLoop(label);
    }
    int startIndex = tokenIndex;
    List<String> names = isIdentifier() ? readPath() : List.of();
    if (!names.isEmpty() && acceptWord(":=", "=")) {
      return new Procedure.Assignment(new Target(names), readExpression());
    }
    if (!names.isEmpty() && isWord("[")) {
      throw SqlException.createUnsupported("an assignment to an array element in PL/pgSQL");
    }
    tokenIndex = startIndex;
    if (isWord("open", "fetch", "move", "close", "commit", "rollback", "call")) {
      throw createUnsupportedError();
    }
    return readKeywordStatement();
  }

  private Procedure readKeywordStatement() {
    if (acceptWord("if")) {
      return readIf();
    }
    if (acceptWord("case")) {
      return readCase();
    }
    if (isWord("exit", "continue")) {
      boolean continues = readIdentifier().equals("continue");
      String label = hasNext() && !isWord("when") ? readIdentifier() : null;
      return new Procedure.Exit(continues, label, acceptWord("when") ? readExpression() : null);
    }
    if (acceptPhrase("return", "query")) {
      return new Procedure.ReturnQuery(readSource());
    }
    if (acceptWord("return")) {
      return new Procedure.Return(acceptWord("next"), hasNext() ? readExpression() : null);
    }
    if (acceptWord("raise")) {
      return readRaise();
    }
    if (acceptWord("assert")) {
      return readAssert();
    }
    if (acceptWord("perform")) {
      return new Procedure.Run(readExpression(), List.of(), false, true);
    }
    return acceptWord("execute") ? readExecute() : readSqlStatement();
  }

  private Procedure readIf() {
    var branches = new ArrayList<Procedure.Branch>();
    do {
      branches.add(readBranch(readExpression("then")));
    } while (acceptWord("elsif", "elseif"));
    List<Procedure> otherwise = acceptWord("else") ? readStatements() : List.of();
    requireWord("end");
    requireWord("if");
    return new Procedure.Choice(null, branches, otherwise);
  }

  private Procedure.Branch readBranch(Sql condition) {
    requireWord("then");
    return new Procedure.Branch(condition, readStatements());
  }

  private Procedure readCase() {
    Sql operand = isWord("when") ? null : readExpression("when");
    var branches = new ArrayList<Procedure.Branch>();
    do {
      requireWord("when");
      branches.add(
          readBranch(
              operand == null
                  ? readExpression("then")
                  : createSql(
                      "SELECT \"%s\" IN (%s)"
                          .formatted(Procedure.Choice.OPERAND_NAME, readText("then")))));
    } while (isWord("when"));
    List<Procedure> otherwise = acceptWord("else") ? readStatements() : null;
    requireWord("end");
    requireWord("case");
    return new Procedure.Choice(operand, branches, otherwise);
  }

  private Procedure readLoop(@Nullable String label) {
    Iteration iteration;
    if (acceptWord("for")) {
      iteration = readFor();
    } else if (acceptWord("foreach")) {
      List<Target> targets = readTargets();
      if (!acceptPhrase("in", "array")) {
        throw isWord("slice") ? createUnsupportedError() : createSyntaxError();
      }
      iteration = new Iteration.Elements(targets, readExpression("loop"));
    } else {
      iteration = new Iteration.While(acceptWord("while") ? readExpression("loop") : null);
    }
    requireWord("loop");
    List<Procedure> body = readStatements();
    requireWord("end");
    requireWord("loop");
    acceptEndLabel(label);
    return new Procedure.Loop(label, iteration, body);
  }

  private Iteration readFor() {
    List<Target> targets = readTargets();
    requireWord("in");
    boolean isReverse = acceptWord("reverse");
    int startIndex = tokenIndex;
    readText("..", "loop");
    boolean isRange = isWord("..");
    tokenIndex = startIndex;
    if (!isRange) {
      return new Iteration.Rows(targets, readSource("loop"));
    }
    Sql first = readExpression("..");
    requireWord("..");
    Sql last = readExpression("by", "loop");
    return new Iteration.Range(
        targets.getFirst().names().getFirst(),
        isReverse,
        first,
        last,
        acceptWord("by") ? readExpression("loop") : null);
  }

  private List<Target> readTargets() {
    return readList(() -> new Target(readPath()));
  }

  private Source readSource(String... terminators) {
    if (!acceptWord("execute")) {
      return createSql(readText(terminators));
    }
    Sql command = readExpression("using", "loop");
    return new Procedure.Dynamic(command, readUsing());
  }

  private List<Sql> readUsing() {
    return acceptWord("using") ? readList(() -> readExpression(",", "loop", "into")) : List.of();
  }

  private Procedure readExecute() {
    Sql command = readExpression("into", "using");
    List<Sql> arguments = readUsing();
    boolean hasTargets = acceptWord("into");
    boolean isStrict = hasTargets && acceptWord("strict");
    List<Target> targets = hasTargets ? readTargets() : List.of();
    return new Procedure.Run(
        new Procedure.Dynamic(command, arguments.isEmpty() ? readUsing() : arguments),
        targets,
        isStrict,
        true);
  }

  /** Takes the INTO clause out of the statement, wherever it is. */
  private Procedure readSqlStatement() {
    int startIndex = tokenIndex;
    readText("into");
    while (isWord("into")
        && List.of("insert", "merge").contains(tokens.get(tokenIndex - 1).getText())) {
      tokenIndex++;
      readText("into");
    }
    String text = getTextFrom(startIndex);
    if (!acceptWord("into")) {
      return new Procedure.Run(createSql(text), List.of(), false, false);
    }
    boolean isStrict = acceptWord("strict");
    List<Target> targets = readTargets();
    return new Procedure.Run(
        createSql(hasNext() ? text + " " + readText() : text), targets, isStrict, false);
  }

  private Procedure readRaise() {
    String level =
        isWord("debug", "log", "info", "notice", "warning", "exception")
            ? readIdentifier()
            : "exception";
    String format = isString() ? readString() : null;
    String condition = format == null && hasNext() && !isWord("using") ? readCondition() : null;
    List<Sql> arguments =
        acceptWord(",") ? readList(() -> readExpression(",", "using")) : List.of();
    long markerCount =
        format == null
            ? 0
            : format.replace("%%", "").chars().filter(character -> character == '%').count();
    if (markerCount != arguments.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "too %s parameters specified for RAISE"
              .formatted(markerCount > arguments.size() ? "few" : "many"));
    }
    var options = new LinkedHashMap<String, Sql>();
    while (acceptWord(options.isEmpty() ? "using" : ",")) {
      if (!isWord(
          "message", "detail", "hint", "errcode", "column", "constraint", "table", "schema")) {
        throw createUnsupportedError();
      }
      String name = readIdentifier();
      if (!acceptWord("=", ":=")) {
        throw createSyntaxError();
      }
      options.put(name, readExpression(","));
    }
    return new Procedure.Raise(level, condition, format, arguments, options);
  }

  private Procedure readAssert() {
    Sql isViolated = createSql("SELECT (%s) IS NOT TRUE".formatted(readText(",")));
    String message =
        "SELECT coalesce((%s)::text, 'assertion failed')"
            .formatted(acceptWord(",") ? readText() : "NULL");
    var raise =
        new Procedure.Raise(
            "exception", "assert_failure", null, List.of(), Map.of("message", createSql(message)));
    return new Procedure.Choice(
        null, List.of(new Procedure.Branch(isViolated, List.of(raise))), List.of());
  }
}
