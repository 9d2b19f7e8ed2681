package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that distinguish a stamp from its copies.
 *
 * @param birthTime null if the file system has none
 * @param hasContent whether the stamp is a file that is not empty, for which only the change time
 *     counts
 */
record StampAttributes(
    long inode, @Nullable FileTime birthTime, FileTime changeTime, boolean hasContent) {

  static StampAttributes readFrom(Path path) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(path, "unix:ino,ctime,creationTime,lastModifiedTime");
    var birthTime = (FileTime) requireNonNull(attributes.get("creationTime"));
    boolean hasBirthTime =
        birthTime.toMillis() > 0 && !birthTime.equals(attributes.get("lastModifiedTime"));
    return new StampAttributes(
        (Long) requireNonNull(attributes.get("ino")),
        hasBirthTime ? birthTime : null,
        (FileTime) requireNonNull(attributes.get("ctime")),
        Files.isRegularFile(path) && Files.size(path) > 0);
  }

  /** Returns that of the birth time, if it applies, then that of the change time. */
  List<Long> listFingerprints() {
    return birthTime == null || hasContent
        ? List.of(computeFingerprint(changeTime))
        : List.of(computeFingerprint(birthTime), computeFingerprint(changeTime));
  }

  /**
   * Omits the change time, which a rename sets. Prefers the birth time to the inode number, which
   * overlayfs may change for a directory at each mount.
   */
  long computeId() {
    return birthTime == null ? inode : birthTime.to(TimeUnit.NANOSECONDS);
  }

  private long computeFingerprint(FileTime time) {
    return Long.rotateLeft(inode, 32) ^ time.to(TimeUnit.NANOSECONDS);
  }
}
