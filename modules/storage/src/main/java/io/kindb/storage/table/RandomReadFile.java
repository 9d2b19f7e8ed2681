package io.kindb.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * A file that can be read without waiting for the disk, by Linux's {@code preadv2}. Thread-safe.
 */
@SuppressWarnings("restricted")
final class RandomReadFile implements AutoCloseable {
  /** Linked on first use, so that other systems can ask {@link #isSupported}. */
  private static final class SystemCalls {
    static final MethodHandle OPEN =
        linkFunction(
            "open",
            FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    static final MethodHandle ADVISE =
        linkFunction(
            "posix_fadvise",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    static final MethodHandle READ =
        linkFunction(
            "preadv2",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_INT));
    static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

    private static MethodHandle linkFunction(
        String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
  }

  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_RANDOM = 1;
  private static final int RWF_NOWAIT = 8;

  private final int descriptor;

  /** Prevents a read of {@code descriptor} after the system has given it to another file. */
  private final StampedLock closeLock = new StampedLock();

  private RandomReadFile(int descriptor) {
    this.descriptor = descriptor;
  }

  static boolean isSupported() {
    return Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();
  }

  /** Returns null if the file cannot be opened. */
  static @Nullable RandomReadFile openFile(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) SystemCalls.OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        return null;
      }
      int _ = (int) SystemCalls.ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
      return new RandomReadFile(descriptor);
    } catch (Throwable cause) {
      throw new LinkageError("cannot open path=" + path, cause);
    }
  }

  /**
   * Fills the buffer that the {@code struct iovec} at {@code vector} describes. Returns the number
   * of bytes, or -1 after an error or {@link #close}. Unless {@code mayBlock}, it reads only from
   * the page cache, and the system starts to read the missing pages.
   */
  long readBytes(MemorySegment vector, long offset, boolean mayBlock) {
    long stamp = closeLock.tryReadLock();
    if (stamp == 0) {
      return -1;
    }
    try {
      int flags = mayBlock ? 0 : RWF_NOWAIT;
      return (long) SystemCalls.READ.invokeExact(descriptor, vector.address(), 1, offset, flags);
    } catch (Throwable cause) {
      throw new LinkageError("cannot read descriptor=" + descriptor, cause);
    } finally {
      closeLock.unlockRead(stamp);
    }
  }

  /** Waits for the running reads. It must be called only once. */
  @Override
  public void close() {
    long _ = closeLock.writeLock();
    try {
      SystemCalls.CLOSE.invokeExact(descriptor);
    } catch (Throwable cause) {
      throw new LinkageError("cannot close descriptor=" + descriptor, cause);
    }
  }
}
