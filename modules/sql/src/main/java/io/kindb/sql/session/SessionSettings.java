package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A session's settings over its transactions. SET lasts if the transaction commits, and SET LOCAL
 * lasts until it ends. Each change of a reported setting is passed to the listener.
 */
final class SessionSettings {
  private static final Setting[] REPORTED_SETTINGS =
      Stream.of(Setting.values()).filter(Setting::isReported).toArray(Setting[]::new);

  /** The state that a savepoint restores. */
  record State(Settings current, Settings afterCommit) {
    long estimateBytes() {
      return current.estimateBytes() + afterCommit.estimateBytes();
    }

    /**
     * Returns whether SET has assigned {@code name} since {@code earlier}, also its old lasting
     * value.
     */
    boolean hasLastingChange(String name, State earlier) {
      String lasting = afterCommit.findValue(name);
      return !afterCommit.equals(earlier.afterCommit)
          && (!Objects.equals(lasting, earlier.afterCommit.findValue(name))
              || (Objects.equals(lasting, current.findValue(name))
                  && !Objects.equals(lasting, earlier.current.findValue(name))));
    }
  }

  private final Settings initial;
  private final BiConsumer<String, String> listener;
  private final SessionMemory memory;
  private State committed;
  private State state;

  SessionSettings(Settings initial, BiConsumer<String, String> listener, SessionMemory memory) {
    this.memory = memory;
    this.initial = initial;
    this.listener = listener;
    committed = new State(initial, initial);
    state = committed;
    for (Setting setting : REPORTED_SETTINGS) {
      listener.accept(setting.getSqlName(), initial.getValue(setting));
    }
  }

  /** Applies a startup message, whose {@code options} may hold {@code -c name=value} switches. */
  static Settings parseStartupParameters(Settings defaults, Map<String, String> parameters) {
    Settings settings = defaults;
    for (String option : parameters.getOrDefault("options", "").split("(?<!\\\\)\\s+")) {
      String[] parts =
          option.replaceFirst("^(-c|--)", "").replaceAll("\\\\(.)", "$1").split("=", 2);
      if (parts.length == 2) {
        settings = settings.withValue(parts[0].replace('-', '_'), parts[1]);
      } else if (!parts[0].isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "invalid command-line argument for server process: " + option);
      }
    }
    for (Map.Entry<String, String> parameter : new TreeMap<>(parameters).entrySet()) {
      if (!List.of("user", "database", "options").contains(parameter.getKey())) {
        settings = settings.withValue(parameter.getKey(), parameter.getValue());
      }
    }
    return settings;
  }

  Settings getCurrent() {
    return state.current;
  }

  void changeValue(String name, String value, boolean local) {
    var changed =
        new State(
            state.current.withValue(name, value),
            local ? state.afterCommit : state.afterCommit.withValue(name, value));
    memory.resizePart(SessionMemory.Part.SETTINGS, estimateBytes(changed));
    restoreState(changed);
  }

  String getResetValue(String name) {
    return Objects.requireNonNullElse(initial.findValue(name), "");
  }

  void resetAll() {
    Settings reset = initial.withCustomNamesOf(state.current);
    restoreState(new State(reset, reset));
  }

  State getState() {
    return state;
  }

  /** As {@link #restoreState}, but a custom setting that was first set since stays defined. */
  void rollbackToSavepoint(State saved) {
    restoreState(new State(saved.current.withCustomNamesOf(state.current), saved.afterCommit));
  }

  void restoreState(State newState) {
    Settings previous = state.current;
    state = newState;
    memory.forcePart(SessionMemory.Part.SETTINGS, estimateBytes(newState));
    for (Setting setting : REPORTED_SETTINGS) {
      String value = newState.current.getValue(setting);
      if (!value.equals(previous.getValue(setting))) {
        listener.accept(setting.getSqlName(), value);
      }
    }
  }

  private long estimateBytes(State newState) {
    return newState.estimateBytes() + committed.current.estimateBytes();
  }

  void endTransaction(boolean commit) {
    if (!state.equals(committed)) {
      Settings lasting = (commit ? state : committed).afterCommit.withCustomNamesOf(state.current);
      committed = new State(lasting, lasting);
      restoreState(committed);
    }
  }
}
