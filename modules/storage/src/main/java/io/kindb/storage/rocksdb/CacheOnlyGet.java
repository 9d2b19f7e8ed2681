package io.kindb.storage.rocksdb;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kindb.storage.DiskReader;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Gets a key from the memtables and the block cache. It calls RocksDB's C API, which the JNI
 * library also exports, because the Java API reports a key that needs the disk with a costly
 * exception. RocksDB's MultiGet is of no use here: it reads data blocks whatever the read tier is.
 * Pointers are passed as 64-bit integers. Not thread-safe.
 */
@SuppressWarnings("restricted")
final class CacheOnlyGet implements AutoCloseable {
  private interface NativeCall<T> {
    T invoke() throws Throwable;
  }

  private static final int INITIAL_KEY_BUFFER_BYTES = 256;
  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final FunctionDescriptor DESTRUCTOR = FunctionDescriptor.ofVoid(JAVA_LONG);
  private static final MethodHandle CREATE_OPTIONS =
      linkFunction("readoptions_create", FunctionDescriptor.of(JAVA_LONG));
  private static final MethodHandle DESTROY_OPTIONS =
      linkFunction("readoptions_destroy", DESTRUCTOR);
  private static final MethodHandle SET_READ_TIER =
      linkFunction("readoptions_set_read_tier", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = linkFunction("free", DESTRUCTOR);
  private static final MethodHandle DESTROY_VALUE =
      linkFunction("pinnableslice_destroy", DESTRUCTOR);
  private static final MethodHandle GET_VALUE_BYTES =
      linkFunction("pinnableslice_value", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle GET =
      linkFunction(
          "get_pinned",
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  /** The C API's database is a struct that starts with the C++ object's address. */
  private final MemorySegment databaseStruct;

  /** Receives the pointer to an error message, or the length of a value. */
  private final MemorySegment output = Arena.ofAuto().allocate(JAVA_LONG);

  private final long options;
  private MemorySegment keyBuffer = Arena.ofAuto().allocate(INITIAL_KEY_BUFFER_BYTES);

  CacheOnlyGet(RocksDB database) {
    databaseStruct = Arena.ofAuto().allocateFrom(JAVA_LONG, database.getNativeHandle());
    options = callNative(() -> (long) CREATE_OPTIONS.invokeExact());
    callNative(() -> SET_READ_TIER.invoke(options, (int) ReadTier.BLOCK_CACHE_TIER.getValue()));
  }

  /** Returns the value, null, or {@link DiskReader#MISS}. */
  byte @Nullable [] get(byte[] key) {
    if (key.length > keyBuffer.byteSize()) {
      keyBuffer = Arena.ofAuto().allocate(2L * key.length);
    }
    MemorySegment.copy(key, 0, keyBuffer, JAVA_BYTE, 0, key.length);
    try {
      return fetchValue(key.length);
    } catch (Throwable throwable) {
      throw createError(throwable);
    }
  }

  @Override
  public void close() {
    callNative(() -> DESTROY_OPTIONS.invoke(options));
  }

  private byte @Nullable [] fetchValue(long keyLength) throws Throwable {
    output.set(JAVA_LONG, 0, 0);
    long slice =
        (long)
            GET.invokeExact(
                databaseStruct.address(),
                options,
                keyBuffer.address(),
                keyLength,
                output.address());
    long error = output.get(JAVA_LONG, 0);
    if (error != 0) {
      String message = ADDRESS_SPACE.getString(error);
      FREE.invokeExact(error);
      if (!message.startsWith("Result incomplete")) {
        throw createException(message);
      }
      return DiskReader.MISS;
    }
    if (slice == 0) {
      return null;
    }
    long address = (long) GET_VALUE_BYTES.invokeExact(slice, output.address());
    byte[] value = new byte[Math.toIntExact(output.get(JAVA_LONG, 0))];
    MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, value, 0, value.length);
    DESTROY_VALUE.invokeExact(slice);
    return value;
  }

  private static RocksDBException createException(String message) {
    Status.Code code =
        message.startsWith("Corruption") ? Status.Code.Corruption : Status.Code.IOError;
    return new RocksDBException(message, new Status(code, Status.SubCode.None, message));
  }

  private static <T> T callNative(NativeCall<T> call) {
    try {
      return call.invoke();
    } catch (Throwable throwable) {
      throw createError(throwable);
    }
  }

  private static Error createError(Throwable cause) {
    return switch (cause) {
      case RocksDBException exception -> RocksStorage.createError(exception);
      case Error error -> error;
      default -> new LinkageError("a call of RocksDB's C API failed", cause);
    };
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(SymbolLookup.loaderLookup().findOrThrow("rocksdb_" + name), descriptor);
  }
}
