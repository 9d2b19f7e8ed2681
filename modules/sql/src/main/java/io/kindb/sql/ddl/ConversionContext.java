package io.kindb.sql.ddl;

import io.kindb.catalog.RowConversion;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The context of a table rewrite's expression: the values of the session that requested it. */
final class ConversionContext extends DetachedContext {
  private final RowConversion.SessionValues session;

  private final RandomGenerator random;
  private List<Long> sequenceValues = List.of();

  ConversionContext(
      LongSupplier wallClockMicros, RowConversion.SessionValues session, RandomGenerator random) {
    super(wallClockMicros, ZoneId.of(session.timeZoneId()));
    this.session = session;
    this.random = random;
  }

  /** Sets the results of the calls of {@code nextval} for the next row. */
  void setSequenceValues(List<Long> sequenceValues) {
    this.sequenceValues = sequenceValues;
  }

  @Override
  public Object getSlot(int index) {
    return sequenceValues.get(index);
  }

  @Override
  public long getTransactionStartMicros() {
    return session.transactionStartMicros();
  }

  @Override
  public long getStatementStartMicros() {
    return session.statementStartMicros();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public String getUserName() {
    return session.userName();
  }

  @Override
  public String getDatabaseName() {
    return session.databaseName();
  }
}
