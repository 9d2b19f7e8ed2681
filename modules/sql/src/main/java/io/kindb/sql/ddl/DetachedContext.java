package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlException;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The context outside any session: the current time and a time zone. Reading anything else gives
 * 0A000.
 */
class DetachedContext implements EvaluationContext {
  private final LongSupplier wallClockMicros;
  private final ZoneId timeZone;

  DetachedContext(LongSupplier wallClockMicros) {
    this(wallClockMicros, ZoneOffset.UTC);
  }

  DetachedContext(LongSupplier wallClockMicros, ZoneId timeZone) {
    this.timeZone = timeZone;
    this.wallClockMicros = wallClockMicros;
  }

  @Override
  public ZoneId getTimeZone() {
    return timeZone;
  }

  @Override
  public long getTransactionStartMicros() {
    return getWallClockMicros();
  }

  @Override
  public long getStatementStartMicros() {
    return getWallClockMicros();
  }

  @Override
  public long getWallClockMicros() {
    return wallClockMicros.getAsLong();
  }

  @Override
  public @Nullable Object getParameter(int index) {
    throw createError("a parameter");
  }

  @Override
  public @Nullable Object getSlot(int index) {
    throw createError("a subquery");
  }

  @Override
  public RandomGenerator getRandom() {
    throw createError("a random value");
  }

  @Override
  public Catalog getCatalog() {
    throw createError("the catalog");
  }

  @Override
  public String getUserName() {
    throw createError("the user name");
  }

  @Override
  public int getRoleId() {
    return Privileges.ADMINISTRATOR_ID;
  }

  @Override
  public String getDatabaseName() {
    throw createError("the database name");
  }

  @Override
  public int getProcessId() {
    throw createError("the process id");
  }

  @Override
  public @Nullable String findSetting(String name) {
    throw createError("the setting " + name);
  }

  @Override
  public void changeSetting(String name, @Nullable String value, boolean isLocal) {
    throw createError("the setting " + name);
  }

  private static SqlException createError(String state) {
    return SqlException.createUnsupported(
        "a schema change that evaluates " + state + " for stored rows");
  }
}
