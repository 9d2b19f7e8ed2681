package io.kindb.replication.store;

import io.kindb.replication.InvalidStoreException;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Unit;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A lower bound of the WAL's end that is kept outside the WAL, so that a lost tail is not taken for
 * a torn write (I4). Thread-safe, with one caller of {@link #advancePosition} at a time.
 *
 * <p>The marker is a directory stamp whose name holds the position and the stamp's own id. It is
 * renamed after each sync of the WAL, before anything is acknowledged. A restore of files therefore
 * either leaves the newest name in place or creates an older one under another id, however recent
 * the copy is.
 */
final class WalEndMarker {
  static final String DIRECTORY = "replication/wal-end";

  private static final Pattern NAME_PATTERN =
      Pattern.compile(DIRECTORY + "/([0-9a-f]{16})-[0-9a-f]{16}");

  private final Disk disk;
  private volatile String name = "";
  private volatile String syncedName = "";
  private volatile long stampId;

  WalEndMarker(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns whether markers exist, and this node created each at or before {@code walPosition}.
   * Changes nothing.
   *
   * @throws InvalidStoreException if every marker is beyond {@code walPosition}
   */
  boolean verifyPosition(long walPosition) {
    List<String> names = listNames();
    if (names.isEmpty()) {
      return false;
    }
    long position = parsePosition(names.getFirst());
    if (walPosition < position) {
      throw new InvalidStoreException(
          "WAL ends at position=%d, but was synced up to position=%d according to %s"
              .formatted(walPosition, position, DIRECTORY));
    }
    return parsePosition(names.getLast()) <= walPosition
        && names.stream().allMatch(this::isOriginal);
  }

  private boolean isOriginal(String markerName) {
    return markerName.equals(formatName(parsePosition(markerName), disk.readStampId(markerName)));
  }

  boolean isAbsent() {
    return listNames().isEmpty();
  }

  /**
   * Durably replaces all markers with a new one at {@code walPosition}. An existing one may be in a
   * lower layer of overlayfs, where it cannot be renamed.
   */
  void initializePosition(long walPosition) {
    name = DIRECTORY + "/new";
    disk.createDirectoryStamp(name);
    stampId = disk.readStampId(name);
    advancePosition(walPosition);
    syncPosition();
    listNames().stream().filter(other -> !other.equals(name)).forEach(disk::deleteStamp);
  }

  /** Records a synced position, which survives a power loss after {@link #syncPosition}. */
  void advancePosition(long walPosition) {
    String newName = formatName(walPosition, stampId);
    disk.renameStamp(name, newName);
    name = newName;
  }

  boolean isSynced() {
    return syncedName.equals(name);
  }

  Unit syncPosition() {
    String currentName = name;
    disk.syncDirectory(DIRECTORY);
    syncedName = currentName;
    return Unit.VALUE;
  }

  private List<String> listNames() {
    return disk.listStamps(DIRECTORY).stream().filter(NAME_PATTERN.asMatchPredicate()).toList();
  }

  private static long parsePosition(String markerName) {
    return HexFormat.fromHexDigitsToLong(NAME_PATTERN.matcher(markerName).replaceFirst("$1"));
  }

  private static String formatName(long position, long stampId) {
    HexFormat format = HexFormat.of();
    return DIRECTORY + "/" + format.toHexDigits(position) + "-" + format.toHexDigits(stampId);
  }
}
