package io.kindb.sql.session;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.type.IntervalStyle;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.PostgresList;
import io.kindb.sql.type.TimeZones;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values of a session's settings. Immutable, so a transaction restores them by reference. */
final class Settings {
  static final Settings DEFAULTS = new Settings(new EnumMap<>(Setting.class), new TreeMap<>());

  private static final int MAX_CUSTOM_SETTING_COUNT = 256;
  private static final int OVERHEAD_BYTES = 400;

  private final EnumMap<Setting, String> changedValues;
  private final SortedMap<String, String> customValues;
  private final long sizeBytes;
  private final long cascadeWaitMillis;
  private final long minCatalogVersion;
  private final long statementTimeoutMillis;
  private final long lockTimeoutMillis;
  private final long deadlockTimeoutMillis;
  private final long slowStatementMillis;
  private final String searchPath;
  private final OutputStyle outputStyle;
  private final @Nullable String lockToken;
  private final ConnectionSettings connectionSettings;

  private Settings(EnumMap<Setting, String> changedValues, SortedMap<String, String> customValues) {
    this.changedValues = changedValues;
    this.customValues = customValues;
    sizeBytes =
        OVERHEAD_BYTES
            + estimateBytes(changedValues.values())
            + estimateBytes(customValues.keySet())
            + estimateBytes(customValues.values());
    connectionSettings = ConnectionSettings.extractFrom(this);
    lockToken = customValues.get(DatabaseLock.TOKEN_SETTING);
    cascadeWaitMillis = SettingParsers.parseOptionalDurationMillis(getValue(Setting.CASCADE_WAIT));
    minCatalogVersion = Long.parseLong(getValue(Setting.MIN_CATALOG_VERSION));
    statementTimeoutMillis =
        SettingParsers.parseDurationMillis(getValue(Setting.STATEMENT_TIMEOUT));
    lockTimeoutMillis = SettingParsers.parseDurationMillis(getValue(Setting.LOCK_TIMEOUT));
    deadlockTimeoutMillis = SettingParsers.parseDurationMillis(getValue(Setting.DEADLOCK_TIMEOUT));
    slowStatementMillis =
        SettingParsers.parseOptionalDurationMillis(getValue(Setting.LOG_MIN_DURATION_STATEMENT));
    searchPath = getValue(Setting.SEARCH_PATH);
    outputStyle =
        new OutputStyle(
            TimeZones.getNamedZone(getValue(Setting.TIME_ZONE)),
            IntervalStyle.valueOf(getValue(Setting.INTERVAL_STYLE).toUpperCase(Locale.ROOT)),
            ClientEncoding.valueOf(getValue(Setting.CLIENT_ENCODING)));
  }

  long estimateBytes() {
    return sizeBytes;
  }

  private static long estimateBytes(Collection<String> texts) {
    return HeapSizes.estimateRowBytes(texts.toArray());
  }

  String getValue(Setting setting) {
    return changedValues.getOrDefault(setting, setting.getDefaultValue());
  }

  @Nullable String findValue(String name) {
    Setting setting = Setting.findByName(name);
    if (setting == null) {
      refuseUnsupportedName(name);
    }
    return setting == null ? customValues.get(name.toLowerCase(Locale.ROOT)) : getValue(setting);
  }

  /** Changes a setting, or a custom one, whose name contains a dot. */
  Settings withValue(String name, String text) {
    Setting setting = Setting.findByName(name);
    if (setting != null) {
      var values = new EnumMap<>(changedValues);
      values.put(setting, setting.normalizeValue(text));
      return new Settings(values, customValues);
    }
    refuseUnsupportedName(name);
    if (!name.contains(".")) {
      throw createUnrecognizedError(name);
    }
    var values = new TreeMap<>(customValues);
    values.put(name.toLowerCase(Locale.ROOT), text);
    if (values.size() > MAX_CUSTOM_SETTING_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most " + MAX_CUSTOM_SETTING_COUNT + " custom parameters");
    }
    return new Settings(changedValues, values);
  }

  /** A custom setting that was once set stays defined, with an empty value. */
  Settings withCustomNamesOf(Settings other) {
    if (customValues.keySet().containsAll(other.customValues.keySet())) {
      return this;
    }
    var values = new TreeMap<>(customValues);
    other.customValues.keySet().forEach(name -> values.putIfAbsent(name, ""));
    return new Settings(changedValues, values);
  }

  private static void refuseUnsupportedName(String name) {
    if (PostgresList.SETTINGS.containsName(name.toLowerCase(Locale.ROOT))) {
      throw SqlException.createUnsupported("the configuration parameter \"" + name + "\"");
    }
  }

  static SqlException createUnrecognizedError(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }

  ConnectionSettings getConnectionSettings() {
    return connectionSettings;
  }

  long getCascadeWaitMillis() {
    return cascadeWaitMillis;
  }

  long getLockTimeoutMillis() {
    return lockTimeoutMillis;
  }

  long getDeadlockTimeoutMillis() {
    return deadlockTimeoutMillis;
  }

  long getMinCatalogVersion() {
    return minCatalogVersion;
  }

  long getStatementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  /** Returns -1 if no statement is logged. */
  long getSlowStatementMillis() {
    return slowStatementMillis;
  }

  String getSearchPath() {
    return searchPath;
  }

  OutputStyle getOutputStyle() {
    return outputStyle;
  }

  @Nullable String findLockToken() {
    return lockToken;
  }
}
