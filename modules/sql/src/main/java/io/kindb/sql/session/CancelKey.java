package io.kindb.sql.session;

/** The BackendKeyData that a client must repeat in order to cancel a statement. */
public record CancelKey(int processId, int secret) {}
