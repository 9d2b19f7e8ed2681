/**
 * The logic that the real and the simulated runtime share: the order of work in a turn, calls and
 * their dispatch, the address book and the hybrid clock. A runtime supplies only threads, timers
 * and a {@link io.kindb.runtime.core.Transport} for frames.
 */
package io.kindb.runtime.core;
