package io.kindb.catalog;

/**
 * The two halves of a catalog version. The lower one is a <em>sequence number</em>. The upper one
 * is a <em>generation</em>, which rises when the cluster abandons versions that its log may have
 * lost.
 */
public final class CatalogVersions {
  private CatalogVersions() {}

  public static long getGeneration(long version) {
    return version >>> Integer.SIZE;
  }

  public static long getSequenceNumber(long version) {
    return Integer.toUnsignedLong((int) version);
  }

  public static long replaceGeneration(long version, long generation) {
    return generation << Integer.SIZE | getSequenceNumber(version);
  }
}
