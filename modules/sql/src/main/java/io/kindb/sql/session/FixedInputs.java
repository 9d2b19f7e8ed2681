package io.kindb.sql.session;

import io.kindb.catalog.NameScope;
import io.kindb.sql.execution.SessionInputs;
import io.kindb.sql.type.OutputStyle;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A session's times and settings at one moment. */
record FixedInputs(
    SessionState session,
    OutputStyle outputStyle,
    long transactionStartMicros,
    long statementStartMicros,
    NameScope nameScope,
    Function<String, @Nullable String> settingLookup)
    implements SessionInputs {
  @Override
  public OutputStyle getOutputStyle() {
    return outputStyle;
  }

  @Override
  public long getTransactionStartMicros() {
    return transactionStartMicros;
  }

  @Override
  public long getStatementStartMicros() {
    return statementStartMicros;
  }

  @Override
  public NameScope getNameScope() {
    return nameScope;
  }

  @Override
  public @Nullable String findSetting(String name) {
    return settingLookup.apply(name);
  }

  @Override
  public SessionInputs refreshSettings() {
    return session.copyInputs(this);
  }
}
