package io.kindb.sql.session;

/** The cluster-wide values of the settings with which a new session starts. */
public record SessionDefaults(int cascadeWaitMillis, int slowStatementMillis) {
  Settings createSettings() {
    return Settings.DEFAULTS
        .withValue(Setting.CASCADE_WAIT.getSqlName(), Integer.toString(cascadeWaitMillis))
        .withValue(
            Setting.LOG_MIN_DURATION_STATEMENT.getSqlName(), Integer.toString(slowStatementMillis));
  }
}
