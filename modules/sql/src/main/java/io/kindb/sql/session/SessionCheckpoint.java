package io.kindb.sql.session;

import org.jspecify.annotations.Nullable;

/**
 * The session's state before a statement's first attempt, to which each further attempt returns.
 *
 * <p>Invariant: a session uses one checkpoint at a time, since it starts no other statement until
 * this one has published its result and so has given up its retries.
 */
final class SessionCheckpoint {
  private final SessionState state;
  private SessionSettings.@Nullable State settings;

  SessionCheckpoint(SessionState state) {
    this.state = state;
  }

  void beginAttempt() {
    state.getRoutines().discardNotices();
    if (settings == null) {
      settings = state.getSettings().getState();
      state.getSequenceValues().createCheckpoint();
      state.getAdvisoryLocks().createCheckpoint();
    } else {
      undoAttempt();
    }
  }

  void undoAttempt() {
    if (settings != null) {
      state.getSettings().restoreState(settings);
      state.getSequenceValues().restoreCheckpoint();
    }
    releaseAdvisoryLocks(/* includesSessionLevel= */ true);
  }

  /** Ends the acquisitions of the current attempt, if one has begun. */
  void releaseAdvisoryLocks(boolean includesSessionLevel) {
    if (settings != null) {
      state.getAdvisoryLocks().restoreCheckpoint(includesSessionLevel);
    }
  }
}
