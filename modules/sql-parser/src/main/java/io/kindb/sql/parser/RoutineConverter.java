package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import io.kindb.sql.ast.RoutineCommand.Parameter;
import io.kindb.sql.ast.RoutineCommand.Reference;
import io.kindb.sql.ast.SessionStatement;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts DO, and the statements on functions. */
final class RoutineConverter extends ClauseReader {
  private static final String[] OPTION_WORDS =
      "as language immutable stable volatile strict called returns security external parallel cost rows leakproof not set return begin window support transform"
          .split(" ", -1);

  private RoutineConverter(List<SqlToken> tokens) {
    super(tokens, "functions");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable Statement convertStatement(List<SqlToken> tokens) {
    if (!List.of("do", "create", "alter", "drop", "comment")
        .contains(tokens.getFirst().getText())) {
      return null;
    }
    var converter = new RoutineConverter(tokens);
    if (converter.acceptWord("do")) {
      return converter.readDo();
    }
    if (converter.acceptPhrase("comment", "on")) {
      return converter.acceptWord("function", "routine") ? converter.readComment() : null;
    }
    RoutineCommand command = converter.readCommand();
    if (command == null) {
      return TriggerConverter.convertStatement(tokens);
    }
    if (converter.hasNext()) {
      throw converter.createSyntaxError();
    }
    return new DdlStatement(new DdlCommand.OfRoutine(command), converter.getTextFrom(0));
  }

  /** Converts a function's name and its optional argument types. */
  static Reference convertSignature(List<SqlToken> tokens) {
    var converter = new RoutineConverter(tokens);
    Reference reference = converter.readReference();
    if (converter.hasNext()) {
      throw converter.createSyntaxError();
    }
    return reference;
  }

  /** The grammar would require the argument types. */
  private Statement readComment() {
    Reference function = readReference();
    if (!acceptWord("is")) {
      throw createSyntaxError();
    }
    String text = acceptWord("null") ? "" : readString();
    if (hasNext()) {
      throw createSyntaxError();
    }
    return new DdlStatement(
        new DdlCommand.SetComment(
            DdlCommand.SetComment.ObjectKind.FUNCTION, function.name(), "", function, text),
        getTextFrom(0));
  }

  private Statement readDo() {
    String language = acceptWord("language") ? readName() : "plpgsql";
    String body = readString();
    language = acceptWord("language") ? readName() : language;
    if (hasNext()) {
      throw createSyntaxError();
    }
    if (!language.equalsIgnoreCase("plpgsql")) {
      throw SqlException.createUnsupported("DO in the language " + language);
    }
    return new SessionStatement.Do(body);
  }

  private @Nullable RoutineCommand readCommand() {
    boolean replaces = acceptPhrase("create", "or", "replace", "function");
    if (replaces || acceptPhrase("create", "function")) {
      return readCreate(replaces);
    }
    if (acceptPhrase("drop", "function")) {
      boolean ifExists = acceptPhrase("if", "exists");
      return new RoutineCommand.DropFunctions(
          readList(this::readReference),
          ifExists,
          !acceptWord("restrict") && acceptWord("cascade"));
    }
    if (!acceptPhrase("alter", "function")) {
      return null;
    }
    Reference function = readReference();
    if (acceptPhrase("rename", "to")) {
      return new RoutineCommand.AlterFunction(function, readIdentifier(), null);
    }
    if (!acceptPhrase("owner", "to")) {
      throw createUnsupportedError();
    }
    return new RoutineCommand.AlterFunction(
        function,
        null,
        acceptWord("current_user", "current_role", "session_user") ? null : readIdentifier());
  }

  private Reference readReference() {
    return new Reference(
        readQualifiedName(), isWord("(") ? readEnclosedList(() -> readParameter("in")) : null);
  }

  private RoutineCommand readCreate(boolean replaces) {
    QualifiedName name = readQualifiedName();
    var parameters = new ArrayList<>(readEnclosedList(() -> readParameter("in")));
    TypeName returnType = null;
    boolean returnsSet = acceptPhrase("returns", "table");
    if (returnsSet) {
      parameters.addAll(readEnclosedList(() -> readParameter("table")));
    } else if (acceptWord("returns")) {
      returnsSet = acceptWord("setof");
      returnType = readDeclaredType(OPTION_WORDS);
    }
    return new RoutineCommand.CreateFunction(
        name, replaces, parameters, returnType, returnsSet, readOptions());
  }

  private Parameter readParameter(String defaultMode) {
    String mode = readMode(defaultMode);
    String name = "";
    int startIndex = tokenIndex;
    TypeName type;
    try {
      type = readParameterType();
    } catch (SqlException _) {
      // The tokens are no type, so the first is the parameter's name.
      tokenIndex = startIndex;
      name = readIdentifier();
      mode = readMode(mode);
      type = readParameterType();
    }
    return new Parameter(mode, name, type, acceptWord("default", "=") ? readText(",", ")") : null);
  }

  private TypeName readParameterType() {
    return readDeclaredType(",", ")", "default", "=");
  }

  private TypeName readDeclaredType(String... terminators) {
    int startIndex = tokenIndex;
    readText(Stream.concat(Stream.of("%"), Stream.of(terminators)).toArray(String[]::new));
    if (isWord("%")) {
      throw SqlException.createUnsupported("%TYPE in a parameter or a result");
    }
    tokenIndex = startIndex;
    return readType(terminators);
  }

  private String readMode(String defaultMode) {
    if (isWord("variadic")) {
      throw createUnsupportedError();
    }
    if (acceptPhrase("in", "out")) {
      return "inout";
    }
    return isWord("in", "out", "inout") ? readIdentifier() : defaultMode;
  }

  private RoutineCommand.Options readOptions() {
    String language = null;
    String body = null;
    String volatility = "volatile";
    boolean isStrict = false;
    boolean isSecurityDefiner = false;
    var settings = new LinkedHashMap<String, String>();
    while (hasNext()) {
      if (acceptWord("language")) {
        language = readName().toLowerCase(Locale.ROOT);
      } else if (acceptWord("as")) {
        body = readString();
        if (isWord(",")) {
          throw SqlException.createUnsupported("a function in a shared library");
        }
      } else if (acceptWord("return")) {
        body = "SELECT " + readText();
        language = language == null ? "sql" : language;
      } else if (isWord("immutable", "stable", "volatile")) {
        volatility = readIdentifier();
      } else if (acceptWord("strict") || acceptPhrase("returns", "null", "on", "null", "input")) {
        isStrict = true;
      } else if (acceptPhrase("security", "definer")) {
        isSecurityDefiner = true;
      } else if (acceptWord("set")) {
        String name = String.join(".", readPath());
        if (!acceptWord("to", "=")) {
          throw createUnsupportedError();
        }
        settings.put(
            name,
            String.join(
                ", ",
                readList(
                    () ->
                        name.equals("search_path")
                            ? Identifiers.quoteIdentifier(readName())
                            : readName())));
      } else if (acceptWord("cost", "rows", "parallel")) {
        readName(); // These only guide PostgreSQL's planner.
      } else if (!(acceptWord("leakproof", "external")
          || acceptPhrase("not", "leakproof")
          || acceptPhrase("security", "invoker")
          || acceptPhrase("called", "on", "null", "input"))) {
        throw isWord(OPTION_WORDS) ? createUnsupportedError() : createSyntaxError();
      }
    }
    if (language == null || body == null) {
      throw new SqlException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          language == null ? "no language specified" : "no function body specified");
    }
    return new RoutineCommand.Options(
        language, body, volatility, isStrict, isSecurityDefiner, settings);
  }
}
