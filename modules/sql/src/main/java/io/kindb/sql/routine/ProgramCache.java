package io.kindb.sql.routine;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Routine;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ddl.UserTypes;
import io.kindb.sql.parser.ProcedureParser;
import java.util.LinkedHashMap;
import java.util.function.Supplier;

/** The recently used programs of one event loop. */
final class ProgramCache {
  /** A syntax tree holds several times the size of its text. */
  private static final int MAX_TOTAL_LENGTH = 2 * ProcedureParser.MAX_TEXT_LENGTH;

  /** {@code id} is that of a function, or of the trigger whose condition is {@code text}. */
  private record Key(int id, String text) {}

  private final LinkedHashMap<Key, Program> programsByKey =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private final PlanCache plans = new PlanCache();
  private int totalLength;

  void clearPlans() {
    plans.clear();
  }

  Program getProgram(Routine routine) {
    return getProgram(
        new Key(routine.id(), routine.body()),
        () -> new Program(routine.body(), routine.isSql(), plans));
  }

  Program getCondition(Trigger trigger) {
    String condition = requireNonNull(trigger.condition());
    return getProgram(
        new Key(trigger.id(), condition),
        () ->
            new Program(
                "SELECT (%s) IS TRUE".formatted(UserTypes.qualifyStoredCasts(condition)),
                /* isSql= */ true,
                plans));
  }

  private Program getProgram(Key key, Supplier<Program> parser) {
    Program program = programsByKey.get(key);
    if (program == null) {
      program = parser.get();
      programsByKey.put(key, program);
      totalLength += key.text.length();
      while (totalLength > MAX_TOTAL_LENGTH) {
        totalLength -= programsByKey.pollFirstEntry().getKey().text.length();
      }
    }
    return program;
  }
}
