package io.kindb.sql.session;

/** The settings of a session that its connection enforces. A timeout of 0 is disabled. */
public record ConnectionSettings(
    long idleTimeoutMillis,
    long idleInTransactionTimeoutMillis,
    long stallTimeoutMillis,
    int keepAliveIdleSeconds,
    int keepAliveIntervalSeconds,
    int keepAliveProbeCount) {
  /** The limits of Linux's socket options. */
  private static final int MAX_KEEP_ALIVE_SECONDS = 32_767;

  private static final int MAX_PROBE_COUNT = 127;

  static ConnectionSettings extractFrom(Settings settings) {
    return new ConnectionSettings(
        getMillis(settings, Setting.IDLE_SESSION_TIMEOUT),
        getMillis(settings, Setting.IDLE_IN_TRANSACTION_SESSION_TIMEOUT),
        getMillis(settings, Setting.CLIENT_STALL_TIMEOUT),
        getKeepAliveValue(settings, Setting.TCP_KEEPALIVES_IDLE),
        getKeepAliveValue(settings, Setting.TCP_KEEPALIVES_INTERVAL),
        getKeepAliveValue(settings, Setting.TCP_KEEPALIVES_COUNT));
  }

  /** Normalizes a duration whose default unit is the second. */
  static String normalizeSeconds(String text) {
    long millis =
        SettingParsers.parseDurationMillis(text.matches("[\\d.\\s]+") ? text + "s" : text);
    return formatInRange(Math.round(millis / 1000.0), MAX_KEEP_ALIVE_SECONDS);
  }

  static String normalizeProbeCount(String text) {
    return formatInRange(Long.parseLong(text.strip()), MAX_PROBE_COUNT);
  }

  private static String formatInRange(long value, int maxValue) {
    if (value < 0 || value > maxValue) {
      throw new IllegalArgumentException("The valid range is 0 to " + maxValue + ".");
    }
    return Long.toString(value);
  }

  private static long getMillis(Settings settings, Setting setting) {
    return SettingParsers.parseDurationMillis(settings.getValue(setting));
  }

  /** As in PostgreSQL, 0 selects the default. */
  private static int getKeepAliveValue(Settings settings, Setting setting) {
    String value = settings.getValue(setting);
    return Integer.parseInt(value.equals("0") ? setting.getDefaultValue() : value);
  }
}
