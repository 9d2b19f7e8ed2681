package io.kindb.sql.parser;

import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.DdlStatement;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.RoutineCommand;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Converts CREATE, ALTER and DROP of triggers. */
final class TriggerConverter extends ClauseReader {
  private TriggerConverter(List<SqlToken> tokens) {
    super(tokens, "triggers");
  }

  /** Returns null if {@code tokens} are those of another kind of statement. */
  static @Nullable DdlStatement convertStatement(List<SqlToken> tokens) {
    var converter = new TriggerConverter(tokens);
    RoutineCommand command = converter.readCommand();
    if (command != null && converter.hasNext()) {
      throw converter.createSyntaxError();
    }
    return command == null
        ? null
        : new DdlStatement(new DdlCommand.OfRoutine(command), converter.getTextFrom(0));
  }

  private @Nullable RoutineCommand readCommand() {
    if (acceptPhrase("drop", "trigger")) {
      boolean ifExists = acceptPhrase("if", "exists");
      var command = new RoutineCommand.DropTrigger(readIdentifier(), readTable(), ifExists);
      acceptWord("cascade", "restrict");
      return command;
    }
    if (acceptPhrase("alter", "trigger")) {
      String name = readIdentifier();
      QualifiedName table = readTable();
      if (!acceptPhrase("rename", "to")) {
        throw createUnsupportedError();
      }
      return new RoutineCommand.RenameTrigger(name, table, readIdentifier());
    }
    if (!acceptWord("create")) {
      return null;
    }
    boolean replaces = acceptPhrase("or", "replace");
    boolean isConstraint = acceptWord("constraint");
    return acceptWord("trigger") ? readCreate(replaces, isConstraint) : null;
  }

  private QualifiedName readTable() {
    requireWord("on");
    return readQualifiedName();
  }

  private RoutineCommand readCreate(boolean replaces, boolean isConstraint) {
    String name = readIdentifier();
    if (isWord("instead")) {
      throw createUnsupportedError();
    }
    boolean isBefore = !isConstraint && acceptWord("before");
    if (!isBefore) {
      requireWord("after");
    }
    var events = new ArrayList<String>();
    List<String> columnNames = List.of();
    do {
      if (!isWord("insert", "update", "delete", "truncate")
          || isWord(events.toArray(String[]::new))) {
        throw createSyntaxError();
      }
      events.add(readIdentifier());
      if (events.getLast().equals("update") && acceptWord("of")) {
        columnNames = readList(this::readIdentifier);
      }
    } while (acceptWord("or"));
    QualifiedName table = readTable();
    boolean isDeferrable =
        isConstraint && !acceptPhrase("not", "deferrable") && acceptWord("deferrable");
    boolean isDeferred =
        isConstraint
            && !acceptPhrase("initially", "immediate")
            && acceptPhrase("initially", "deferred");
    if (isWord("from")) {
      throw createUnsupportedError();
    }
    List<RoutineCommand.TransitionTable> transitionTables =
        !isConstraint && acceptWord("referencing") ? readTransitionTables() : List.of();
    boolean isForRow = acceptPhrase("for", "each", "row") || acceptPhrase("for", "row");
    if (!isForRow && isConstraint) {
      throw createSyntaxError();
    }
    if (!isForRow && acceptWord("for")) {
      acceptWord("each");
      requireWord("statement");
    }
    String condition = null;
    if (acceptPhrase("when", "(")) {
      condition = readText(")");
      requireWord(")");
    }
    if (!acceptPhrase("execute", "function") && !acceptPhrase("execute", "procedure")) {
      throw createSyntaxError();
    }
    var firing =
        new RoutineCommand.Firing(
            isBefore,
            events,
            columnNames,
            condition,
            isConstraint,
            isDeferrable || isDeferred,
            isDeferred,
            !isForRow,
            transitionTables);
    return new RoutineCommand.CreateTrigger(
        name, table, replaces, firing, readQualifiedName(), readEnclosedList(this::readArgument));
  }

  private List<RoutineCommand.TransitionTable> readTransitionTables() {
    var tables = new ArrayList<RoutineCommand.TransitionTable>();
    do {
      boolean isNew = acceptWord("new");
      if (!isNew) {
        requireWord("old");
      }
      if (isWord("row")) {
        throw createUnsupportedError();
      }
      requireWord("table");
      acceptWord("as");
      tables.add(new RoutineCommand.TransitionTable(isNew, readIdentifier()));
    } while (isWord("old", "new"));
    return tables;
  }

  /** PostgreSQL stores the value of a 32-bit integer, and any other argument as it is written. */
  private String readArgument() {
    boolean isNumber = hasNext() && tokens.get(tokenIndex).getType() == SQLParser.Integer;
    String text = readName();
    return isNumber && new BigInteger(text).bitLength() < Integer.SIZE
        ? new BigInteger(text).toString()
        : text;
  }
}
