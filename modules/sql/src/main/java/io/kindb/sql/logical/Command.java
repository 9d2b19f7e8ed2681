package io.kindb.sql.logical;

/** The kinds of planned statements. */
public enum Command {
  SELECT("SELECT ", false),
  SELECT_FOR_UPDATE("SELECT ", true),
  /** A query whose WITH clause writes. */
  SELECT_WRITE("SELECT ", true),
  INSERT("INSERT 0 ", true),
  UPDATE("UPDATE ", true),
  DELETE("DELETE ", true),
  COPY_FROM("COPY ", true),
  COPY_TO("COPY ", false),
  EXPLAIN("", false),
  /** EXPLAIN ANALYZE of a statement that writes or locks. */
  EXPLAIN_WRITE("", true),
  /** EXPLAIN of such a statement, without ANALYZE. It needs only the privilege. */
  EXPLAIN_WRITE_PLAN("", false),
  VACUUM("", false),
  ANALYZE("", false);

  private final String tagPrefix;
  private final boolean write;
  private final String operationName = name().replaceFirst("_WRITE.*", "").replace('_', ' ');

  /** An empty {@code tagPrefix} means that the tag is the command's name, with no count. */
  Command(String tagPrefix, boolean write) {
    this.tagPrefix = tagPrefix;
    this.write = write;
  }

  /** Returns whether the statement changes or locks rows. */
  public boolean isWrite() {
    return write;
  }

  public String getOperationName() {
    return operationName;
  }

  public String formatTag(long rowCount) {
    return tagPrefix.isEmpty() ? operationName : tagPrefix + rowCount;
  }
}
