package io.kindb.bench.history.model;

/** PostgreSQL's row locks, from the weakest. */
public enum LockStrength {
  KEY_SHARE,
  SHARE,
  NO_KEY_UPDATE,
  UPDATE;

  public boolean conflictsWith(LockStrength other) {
    return switch (this) {
      case KEY_SHARE -> other == UPDATE;
      case SHARE -> other == UPDATE || other == NO_KEY_UPDATE;
      case NO_KEY_UPDATE -> other != KEY_SHARE;
      case UPDATE -> true;
    };
  }

  public String formatClause() {
    return "FOR " + name().replace('_', ' ');
  }
}
