package io.kindb.backup.upload;

import io.kindb.backup.protocol.Ownership;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A store's durable {@link Ownership}. No copy inherits it: one of the files is recognized at its
 * start, and one of a whole volume by its address. Thread-safe.
 */
public final class OwnershipFile {
  private static final String NAME = "backup/ownership";

  private final Disk disk;
  private final NodeAddress address;
  private volatile Ownership ownership;

  /**
   * Blocks on the disk. Must precede the report that ends {@code isRestored}.
   *
   * @param isFirstBoot whether the store was empty. Any other without the file is of release 0.4.0
   * @param isRestored whether the store has started as a copy
   */
  public OwnershipFile(Disk disk, NodeAddress address, boolean isFirstBoot, boolean isRestored) {
    this.disk = disk;
    this.address = address;
    byte[] content = disk.readFile(NAME);
    if (isRestored) {
      ownership = Ownership.COPY;
    } else if (isFirstBoot) {
      ownership = Ownership.UNKNOWN;
    } else if (content == null) {
      ownership = Ownership.OWNER;
    } else {
      ownership =
          Stream.of(Ownership.values())
              .filter(candidate -> Arrays.equals(content, encodeContent(candidate)))
              .findFirst()
              .orElse(Ownership.COPY);
    }
    if (!Arrays.equals(content, encodeContent(ownership))) {
      disk.replaceFile(NAME, encodeContent(ownership));
    }
  }

  public Ownership getOwnership() {
    return ownership;
  }

  /** Yields the stored ownership once it is at least {@code minimum}. */
  public Promise<Ownership> raiseOwnership(EventLoop loop, Ownership minimum) {
    return ownership.compareTo(minimum) >= 0
        ? Promise.of(ownership)
        : loop.executeBlocking(() -> storeOwnership(minimum));
  }

  private synchronized Ownership storeOwnership(Ownership minimum) {
    if (ownership.compareTo(minimum) < 0) {
      disk.replaceFile(NAME, encodeContent(minimum));
      ownership = minimum;
    }
    return ownership;
  }

  private byte[] encodeContent(Ownership value) {
    return "%s %s\n".formatted(value, address).getBytes(StandardCharsets.UTF_8);
  }
}
