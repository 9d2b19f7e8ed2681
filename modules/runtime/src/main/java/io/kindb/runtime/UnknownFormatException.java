package io.kindb.runtime;

/** Data is intact, but a later release wrote it. The node must stop, and keep its store. */
public final class UnknownFormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnknownFormatException(String sourceName, int version, int maxSupportedVersion) {
    super(
        ("%s has format version %d, but this release of KinDB reads only up to version %d."
                + " Start this node with a later release; its data is unchanged")
            .formatted(sourceName, version, maxSupportedVersion));
  }

  /** For a format whose version only a library knows. {@code detail} is the library's message. */
  public UnknownFormatException(String sourceName, String detail) {
    super(
        ("%s has a format that this release of KinDB cannot read (%s)."
                + " Start this node with a later release; its data is unchanged")
            .formatted(sourceName, detail));
  }

  /** Throws if {@code version} is above {@code maxSupportedVersion}. */
  public static void checkVersion(String sourceName, int version, int maxSupportedVersion) {
    if (version > maxSupportedVersion) {
      throw new UnknownFormatException(sourceName, version, maxSupportedVersion);
    }
  }
}
