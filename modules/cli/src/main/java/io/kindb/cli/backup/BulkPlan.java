package io.kindb.cli.backup;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys and indexes that follow a dump's rows. A bulk restore creates them before the rows, and
 * so writes each row and entry once.
 */
final class BulkPlan {
  static final String NAME = "(?:\"[^\"]*+\"|[^\\s\"]++)++";
  private static final Pattern KEY =
      Pattern.compile(
          "(?s)(?<prefix>ALTER TABLE (?:ONLY )?"
              + NAME
              + ")\\s+ADD CONSTRAINT (?<name>"
              + NAME
              + ") (?<kind>PRIMARY KEY|UNIQUE|EXCLUDE|FOREIGN KEY) .*");
  private static final Pattern INDEX = Pattern.compile("CREATE (UNIQUE )?INDEX ");

  /**
   * The other statements that dump programs write after the first row. None affects a key or an
   * index.
   */
  private static final Pattern INDEPENDENT_STATEMENT =
      Pattern.compile(
          "COPY |SELECT pg_catalog\\.setval\\(|SET default_table|COMMENT ON |CREATE (?:CONSTRAINT )?TRIGGER "
              + "|GRANT |REVOKE |CREATE OR REPLACE VIEW |ALTER (?:DOMAIN|TABLE) (?:ONLY )?"
              + NAME
              + "\\s+(?:DISABLE TRIGGER|ADD CONSTRAINT "
              + NAME
              + " CHECK|ALTER COLUMN "
              + NAME
              + " SET DEFAULT) ");

  private static final Pattern PREAMBLE_STATEMENT =
      Pattern.compile(
          "SET |SELECT pg_catalog\\.set_config\\(|COMMENT ON |(?:CREATE|ALTER|DROP) (?:SCHEMA|TYPE|DOMAIN|SEQUENCE|TABLE|INDEX|EXTENSION|(?:OR REPLACE )?(?:FUNCTION|VIEW)) ");

  /** The bulk path skips such a constraint, which applies to the rows that follow it. */
  private static final Pattern NOT_VALID_CONSTRAINT =
      Pattern.compile("(?is)ALTER .*\\bNOT\\s+VALID\\b");

  private final Set<String> earlyDefinitions = new LinkedHashSet<>();
  private boolean hasRows;
  private boolean hasNotValidConstraint;
  private boolean hasOtherStatement;

  void addStatement(String sql) {
    boolean isCopy = sql.startsWith("COPY ");
    hasRows |= isCopy;
    hasOtherStatement |= isCopy && hasNotValidConstraint;
    hasNotValidConstraint |= NOT_VALID_CONSTRAINT.matcher(sql).lookingAt();
    if (hasRows && (KEY.matcher(sql).matches() || INDEX.matcher(sql).lookingAt())) {
      earlyDefinitions.add(sql);
    } else if (!(hasRows ? INDEPENDENT_STATEMENT : PREAMBLE_STATEMENT).matcher(sql).lookingAt()) {
      hasOtherStatement = true;
    }
  }

  /**
   * Returns whether the script has the form of a generated dump, whose statements can be reordered.
   */
  boolean isApplicable() {
    return hasRows && !hasOtherStatement;
  }

  boolean isEarlyDefinition(String sql) {
    return earlyDefinitions.contains(sql);
  }

  List<String> listEarlyDefinitions() {
    return earlyDefinitions.stream()
        .map(sql -> findValidation(sql).isPresent() ? sql + " NOT VALID" : sql)
        .toList();
  }

  List<String> listValidations() {
    return earlyDefinitions.stream().flatMap(sql -> findValidation(sql).stream()).toList();
  }

  private static Optional<String> findValidation(String sql) {
    Matcher key = KEY.matcher(sql);
    return key.matches() && key.group("kind").equals("FOREIGN KEY") && !sql.endsWith(" NOT VALID")
        ? Optional.of(key.group("prefix") + " VALIDATE CONSTRAINT " + key.group("name"))
        : Optional.empty();
  }
}
