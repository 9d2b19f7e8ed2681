package io.kindb.sql.execution;

import io.kindb.catalog.NameScope;
import io.kindb.sql.type.OutputStyle;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** The times and settings that expressions read, which change between a session's statements. */
public interface SessionInputs {
  OutputStyle getOutputStyle();

  default ZoneId getTimeZone() {
    return getOutputStyle().zone();
  }

  long getTransactionStartMicros();

  long getStatementStartMicros();

  NameScope getNameScope();

  /** Returns the value that SHOW would print, or null if the setting does not exist. */
  @Nullable String findSetting(String name);

  /** Returns these times with the session's current settings. */
  default SessionInputs refreshSettings() {
    return this;
  }
}
