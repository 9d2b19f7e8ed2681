package io.kindb.sql.type;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The built-in names of PostgreSQL 15, which tell a feature that KinDB lacks (0A000) from a
 * mistake. {@code scripts/create-postgres-lists} writes them: each line has a name and its values.
 */
public final class PostgresList {
  /**
   * Functions and operators, with the parameter types of each overload, as in {@code
   * (text,any...)}.
   */
  public static final PostgresList FUNCTIONS = new PostgresList("functions.txt");

  /** Tables and views by their qualified names, with their columns. */
  public static final PostgresList RELATIONS = new PostgresList("relations.txt");

  /** The settings' names in lower case. */
  public static final PostgresList SETTINGS = new PostgresList("settings.txt");

  /** The names of error conditions, with their SQLSTATE codes. */
  public static final PostgresList CONDITIONS = new PostgresList("conditions.txt");

  static final PostgresList TYPES = new PostgresList("types.txt");

  /** Abbreviations in upper case, each with its offset in seconds or its zone. */
  static final PostgresList TIME_ZONE_ABBREVIATIONS =
      new PostgresList("time-zone-abbreviations.txt");

  private final Map<String, List<String>> valuesByName;

  private PostgresList(String resourceName) {
    try (InputStream input = requireNonNull(PostgresList.class.getResourceAsStream(resourceName))) {
      valuesByName =
          new String(input.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .map(line -> List.of(line.split(" ")))
              .collect(Collectors.toMap(List::getFirst, words -> words.subList(1, words.size())));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public boolean containsName(String name) {
    return valuesByName.containsKey(name);
  }

  /** Returns the values of {@code name}, or none if the list lacks it. */
  public List<String> getValues(String name) {
    return valuesByName.getOrDefault(name, List.of());
  }
}
