package io.kindb.sql.session;

/** The status that ReadyForQuery reports. */
public enum TransactionStatus {
  IDLE,
  IN_BLOCK,
  FAILED
}
