package io.kindb.runtime;

/**
 * Marks an exception that correct code produces, such as a timeout or a client's error. Any other
 * exception is a <i>defect</i>, which is passed on or given to {@link EventLoop#reportDefect}.
 */
public interface OperationalFailure {}
