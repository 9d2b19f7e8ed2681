package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.ReplicationCommand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses {@link ReplicationCommand}s, which have a grammar of their own. */
public final class ReplicationParser {
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?i)\\s*(IDENTIFY_SYSTEM|(CREATE|DROP|READ|ALTER)_REPLICATION_SLOT|START_REPLICATION|BASE_BACKUP|TIMELINE_HISTORY)\\b");
  private static final Pattern TOKEN =
      Pattern.compile("(?:'[^']*+')++|(?:\"[^\"]*+\")++|[^\\s(),;'\"]++|[^\\s;]");
  private static final int MAX_TOKEN_COUNT = 2_000;

  private final ArrayDeque<String> tokens;

  private ReplicationParser(String text) {
    tokens =
        new ArrayDeque<>(
            TOKEN
                .matcher(text)
                .results()
                .limit(MAX_TOKEN_COUNT + 1)
                .map(result -> result.group())
                .toList());
    if (tokens.size() > MAX_TOKEN_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a replication command can have at most " + MAX_TOKEN_COUNT + " tokens");
    }
  }

  /** Returns null if {@code text} is SQL. */
  public static @Nullable ReplicationCommand parseCommand(String text) {
    if (!COMMAND.matcher(text).lookingAt()) {
      return null;
    }
    var parser = new ReplicationParser(text);
    String keyword = parser.readName();
    return parser.requireEnd(
        switch (keyword) {
          case "identify_system" -> new ReplicationCommand.IdentifySystem();
          case "create_replication_slot" -> parser.readCreateSlot();
          case "drop_replication_slot" ->
              new ReplicationCommand.DropSlot(parser.readName(), parser.acceptWord("wait"));
          case "start_replication" -> parser.readStartReplication();
          default -> throw SqlException.createUnsupported(keyword.toUpperCase(Locale.ROOT));
        });
  }

  /** Parses identifiers with commas between them. */
  public static List<String> parseNames(String text) {
    var parser = new ReplicationParser(text);
    var names = new ArrayList<String>();
    do {
      names.add(parser.readName());
    } while (parser.acceptWord(","));
    return parser.requireEnd(names);
  }

  private ReplicationCommand readCreateSlot() {
    String name = readName();
    boolean isTemporary = acceptWord("temporary");
    requireLogical();
    String plugin = readName();
    Map<String, String> options = readOptions();
    while (!tokens.isEmpty()) {
      options.put(readName(), "true");
    }
    var action = ReplicationCommand.SnapshotAction.EXPORT;
    for (Map.Entry<String, String> option : options.entrySet()) {
      action =
          switch (option.getKey().equals("snapshot") ? option.getValue() : option.getKey()) {
            case "export", "export_snapshot" -> ReplicationCommand.SnapshotAction.EXPORT;
            case "use", "use_snapshot" -> ReplicationCommand.SnapshotAction.USE;
            case "nothing", "noexport_snapshot" -> ReplicationCommand.SnapshotAction.NOTHING;
            default ->
                throw SqlException.createUnsupported(
                    "a replication slot with %s '%s'"
                        .formatted(option.getKey(), option.getValue()));
          };
    }
    return new ReplicationCommand.CreateSlot(name, isTemporary, plugin, action);
  }

  private ReplicationCommand readStartReplication() {
    String name = acceptWord("slot") ? readName() : "";
    requireLogical();
    return new ReplicationCommand.StartReplication(name, readName(), readOptions());
  }

  private void requireLogical() {
    if (!acceptWord("logical")) {
      throw SqlException.createUnsupported("physical replication");
    }
  }

  private Map<String, String> readOptions() {
    var options = new LinkedHashMap<String, String>();
    if (acceptWord("(")) {
      do {
        options.put(
            readName(),
            List.of(",", ")").contains(String.valueOf(tokens.peek())) ? "true" : readName());
      } while (acceptWord(","));
      if (!acceptWord(")")) {
        throw createSyntaxError();
      }
    }
    return options;
  }

  private String readName() {
    String token = tokens.peek();
    if (token == null || token.matches("[(),'\"]")) {
      throw createSyntaxError();
    }
    tokens.remove();
    return token.startsWith("'")
        ? token.substring(1, token.length() - 1).replace("''", "'")
        : Identifiers.unquoteIdentifier(token);
  }

  private boolean acceptWord(String word) {
    return word.equalsIgnoreCase(tokens.peek()) && tokens.poll() != null;
  }

  private <T> T requireEnd(T result) {
    if (!tokens.isEmpty()) {
      throw createSyntaxError();
    }
    return result;
  }

  private SqlException createSyntaxError() {
    return new SqlException(
        SqlState.SYNTAX_ERROR,
        tokens.isEmpty()
            ? "syntax error at end of input"
            : "syntax error at or near \"%s\"".formatted(tokens.peek()));
  }
}
