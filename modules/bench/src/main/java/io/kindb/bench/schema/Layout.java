package io.kindb.bench.schema;

import java.util.Locale;

/** How the tables are keyed. */
public enum Layout {
  /** Each table is keyed by its own id, so nearly every reference crosses partitions. */
  SCATTERED,
  /** Every key starts with the workspace's uuid, so a workspace is in one partition. */
  TENANT;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
