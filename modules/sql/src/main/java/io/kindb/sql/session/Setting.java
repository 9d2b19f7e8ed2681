package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.ReplicationSlots;
import io.kindb.sql.execution.CopyFrom;
import io.kindb.sql.expression.TextSearchFunctions;
import io.kindb.sql.search.SearchConfiguration;
import io.kindb.sql.type.TimeZones;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The run-time parameters. Each accepts only the values whose behavior KinDB has. */
enum Setting {
  APPLICATION_NAME("application_name", "", true, UnaryOperator.identity()),
  BYTEA_OUTPUT("bytea_output", "hex", false, SettingParsers.acceptOnly("hex")),
  CASCADE_WAIT("cascade_wait", "-1", false, SettingParsers.acceptOptionalDuration(60_000)),
  CATALOG_VERSION("catalog_version", "", false, null),
  CHECK_FUNCTION_BODIES("check_function_bodies", "on", false, SettingParsers::normalizeBoolean),
  CLIENT_ENCODING("client_encoding", "UTF8", true, SettingParsers::normalizeEncoding),
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      false,
      SettingParsers.acceptOnly(
          "debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error")),
  CLIENT_STALL_TIMEOUT(
      "client_stall_timeout", "1min", false, SettingParsers.acceptDuration(Integer.MAX_VALUE)),
  /** pg_recvlogical reads it, to choose the permissions of its output file. */
  DATA_DIRECTORY_MODE("data_directory_mode", "0700", false, null),
  DATE_STYLE("DateStyle", "ISO, MDY", true, SettingParsers::normalizeDateStyle),
  DEADLOCK_TIMEOUT(
      "deadlock_timeout", "1s", false, SettingParsers.acceptDuration(Integer.MAX_VALUE)),
  DEFAULT_TABLE_ACCESS_METHOD(
      "default_table_access_method", "heap", false, SettingParsers.acceptOnly("heap")),
  DEFAULT_TABLESPACE("default_tablespace", "", false, SettingParsers.acceptOnly("")),
  DEFAULT_TEXT_SEARCH_CONFIG(
      TextSearchFunctions.CONFIGURATION_SETTING,
      "pg_catalog.english",
      false,
      name -> "pg_catalog." + SearchConfiguration.parseName(name).getSqlName()),
  DEFAULT_TRANSACTION_ISOLATION(
      "default_transaction_isolation", "read committed", false, SettingParsers::normalizeIsolation),
  DEFAULT_TRANSACTION_READ_ONLY(
      "default_transaction_read_only", "off", true, SettingParsers::normalizeBoolean),
  DEFAULT_WITH_OIDS("default_with_oids", "off", false, SettingParsers.acceptOnlyBoolean("off")),
  // The planner has no costs to change, so these are hints without effect.
  ENABLE_BITMAPSCAN("enable_bitmapscan", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_HASHJOIN("enable_hashjoin", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_INDEXONLYSCAN("enable_indexonlyscan", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_INDEXSCAN("enable_indexscan", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_MERGEJOIN("enable_mergejoin", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_NESTLOOP("enable_nestloop", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_SEQSCAN("enable_seqscan", "on", false, SettingParsers::normalizeBoolean),
  ENABLE_SORT("enable_sort", "on", false, SettingParsers::normalizeBoolean),
  ESCAPE_STRING_WARNING("escape_string_warning", "on", false, SettingParsers::normalizeBoolean),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", false, SettingParsers.acceptOnly("1", "2", "3")),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT(
      "idle_in_transaction_session_timeout",
      "0",
      false,
      SettingParsers.acceptDuration(Integer.MAX_VALUE)),
  IDLE_SESSION_TIMEOUT(
      "idle_session_timeout", "0", false, SettingParsers.acceptDuration(Integer.MAX_VALUE)),
  IN_HOT_STANDBY("in_hot_standby", "off", true, null),
  INTEGER_DATETIMES("integer_datetimes", "on", true, null),
  INTERVAL_STYLE(
      "IntervalStyle", "postgres", true, SettingParsers.acceptOnly("postgres", "iso_8601")),
  IS_SUPERUSER("is_superuser", "on", true, null),
  /** A hint without effect, like {@link #WORK_MEM}. Drivers and poolers send both at startup. */
  JIT("jit", "off", false, SettingParsers::normalizeBoolean),
  LC_COLLATE("lc_collate", "C", false, null),

  LOCK_TIMEOUT("lock_timeout", "0", false, SettingParsers.acceptDuration(Integer.MAX_VALUE)),
  LOG_MIN_DURATION_STATEMENT(
      "log_min_duration_statement",
      "1s",
      false,
      SettingParsers.acceptOptionalDuration(Integer.MAX_VALUE)),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", false, null),
  MAX_INDEX_KEYS("max_index_keys", "32", false, null),
  MAX_REPLICATION_SLOTS(
      "max_replication_slots", Integer.toString(ReplicationSlots.MAX_SLOT_COUNT), false, null),
  MIN_CATALOG_VERSION("min_catalog_version", "0", false, SettingParsers::normalizeVersion),
  PASSWORD_ENCRYPTION(
      "password_encryption", "scram-sha-256", false, SettingParsers.acceptOnly("scram-sha-256")),
  PG_TRGM_SIMILARITY_THRESHOLD(
      "pg_trgm.similarity_threshold", "0.3", false, SettingParsers::normalizeFraction),
  PG_TRGM_STRICT_WORD_SIMILARITY_THRESHOLD(
      "pg_trgm.strict_word_similarity_threshold", "0.5", false, SettingParsers::normalizeFraction),
  PG_TRGM_WORD_SIMILARITY_THRESHOLD(
      "pg_trgm.word_similarity_threshold", "0.6", false, SettingParsers::normalizeFraction),
  RETAIN_CATALOG("retain_catalog", "off", false, SettingParsers::normalizeBoolean),
  ROLE("role", "none", false, UnaryOperator.identity()),
  ROW_SECURITY("row_security", "on", false, SettingParsers::normalizeBoolean),
  SEARCH_PATH("search_path", "\"$user\", public", false, SettingParsers::normalizeSearchPath),
  SERVER_ENCODING("server_encoding", "UTF8", true, null),
  SERVER_VERSION("server_version", "15.0 (KinDB)", true, null),
  SERVER_VERSION_NUM("server_version_num", "150000", false, null),
  SESSION_AUTHORIZATION("session_authorization", "kindb", true, UnaryOperator.identity()),
  SESSION_REPLICATION_ROLE(
      "session_replication_role", "origin", false, SettingParsers.acceptOnly("origin")),
  SKIP_INSERT_TRIGGERS(
      CopyFrom.SKIP_TRIGGERS_SETTING, "off", false, SettingParsers::normalizeBoolean),
  STANDARD_CONFORMING_STRINGS(
      "standard_conforming_strings", "on", true, SettingParsers.acceptOnlyBoolean("on")),
  STATEMENT_TIMEOUT(
      "statement_timeout", "0", false, SettingParsers.acceptDuration(Integer.MAX_VALUE)),
  /** Every value holds, because a commit always waits for a majority of replicas. */
  SYNCHRONOUS_COMMIT(
      "synchronous_commit",
      "on",
      false,
      SettingParsers.acceptOnly("on", "off", "local", "remote_write", "remote_apply")),
  TCP_KEEPALIVES_COUNT("tcp_keepalives_count", "6", false, ConnectionSettings::normalizeProbeCount),
  TCP_KEEPALIVES_IDLE("tcp_keepalives_idle", "60", false, ConnectionSettings::normalizeSeconds),
  TCP_KEEPALIVES_INTERVAL(
      "tcp_keepalives_interval", "10", false, ConnectionSettings::normalizeSeconds),
  TIME_ZONE("TimeZone", "UTC", true, TimeZones::normalizeSetting),
  TRANSACTION_DEFERRABLE(
      "transaction_deferrable", "off", false, SettingParsers.acceptOnlyBoolean("off")),
  TRANSACTION_ISOLATION(
      "transaction_isolation", "read committed", false, SettingParsers::normalizeIsolation),
  TRANSACTION_READ_ONLY("transaction_read_only", "off", false, SettingParsers::normalizeBoolean),
  TRANSACTION_TIMEOUT("transaction_timeout", "0", false, SettingParsers.acceptOnly("0")),
  WAL_LEVEL("wal_level", "logical", false, null),
  WORK_MEM("work_mem", "4MB", false, SettingParsers::normalizeMemory),
  XML_OPTION("xmloption", "content", false, SettingParsers.acceptOnly("content", "document"));

  private final String sqlName;
  private final String defaultValue;
  private final boolean reported;

  @SuppressWarnings("ImmutableEnumChecker") // Each normalizer is a pure function.
  private final @Nullable UnaryOperator<String> normalizer;

  /**
   * Defines a setting.
   *
   * @param reported true if the client is told each value through ParameterStatus
   * @param normalizer null if the setting is read-only
   */
  Setting(
      String sqlName,
      String defaultValue,
      boolean reported,
      @Nullable UnaryOperator<String> normalizer) {
    this.sqlName = sqlName;
    this.defaultValue = defaultValue;
    this.reported = reported;
    this.normalizer = normalizer;
  }

  static @Nullable Setting findByName(String name) {
    return Stream.of(values())
        .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  String getSqlName() {
    return sqlName;
  }

  String getDefaultValue() {
    return defaultValue;
  }

  boolean isReported() {
    return reported;
  }

  /** Validates {@code text}, and returns it as SHOW prints it. */
  String normalizeValue(String text) {
    if (normalizer == null) {
      throw new SqlException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + sqlName + "\" cannot be changed");
    }
    try {
      return normalizer.apply(text);
    } catch (IllegalArgumentException exception) {
      throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "invalid value for parameter \"%s\": \"%s\"".formatted(sqlName, text))
          .withField(SqlException.Field.HINT, String.valueOf(exception.getMessage()));
    } catch (UnsupportedOperationException exception) {
      throw SqlException.createUnsupported("%s = '%s'".formatted(sqlName, text))
          .withField(SqlException.Field.HINT, String.valueOf(exception.getMessage()));
    }
  }
}
