package io.kindb.storage.rocksdb;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Reads many keys in one call of RocksDB's C API, which the JNI library also exports. The Java API
 * reports a failed read as an absent key, so each absent key would need a second read. Pointers are
 * passed as 64-bit integers.
 */
@SuppressWarnings("restricted")
final class MultiGet implements AutoCloseable {
  private interface NativeCall<T> {
    T invoke() throws Throwable;
  }

  /** RocksDB divides a call into batches of this size, so a larger one is no faster. */
  private static final int MAX_KEYS_PER_CALL = 32;

  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final FunctionDescriptor DESTRUCTOR = FunctionDescriptor.ofVoid(JAVA_LONG);
  private static final MethodHandle CREATE_OPTIONS =
      linkFunction("readoptions_create", FunctionDescriptor.of(JAVA_LONG));
  private static final MethodHandle DESTROY_OPTIONS =
      linkFunction("readoptions_destroy", DESTRUCTOR);
  private static final MethodHandle DESTROY_VALUE =
      linkFunction("pinnableslice_destroy", DESTRUCTOR);
  private static final MethodHandle GET_VALUE_BYTES =
      linkFunction("pinnableslice_value", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, ADDRESS));
  private static final MethodHandle MULTI_GET =
      linkFunction(
          "batched_multi_get_cf",
          FunctionDescriptor.ofVoid(
              ADDRESS,
              JAVA_LONG,
              ADDRESS,
              JAVA_LONG,
              ADDRESS,
              ADDRESS,
              ADDRESS,
              ADDRESS,
              JAVA_BOOLEAN));

  // The C API's database and column family are structs that start with the C++ object's address.
  private final MemorySegment databaseStruct;
  private final MemorySegment columnFamilyStruct;
  private final long options;

  MultiGet(RocksDB database) {
    Arena arena = Arena.ofAuto();
    databaseStruct = arena.allocateFrom(JAVA_LONG, database.getNativeHandle());
    columnFamilyStruct =
        arena.allocateFrom(JAVA_LONG, database.getDefaultColumnFamily().getNativeHandle());
    options = callNative(() -> (long) CREATE_OPTIONS.invokeExact());
  }

  /** RocksDB loads all values of a call, so the sizes so far decide the keys of the next one. */
  List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    long byteCount = 0;
    while (values.size() < keys.size() && byteCount < maxBytes) {
      long remainingBytes = maxBytes - byteCount;
      long fittingCount = values.isEmpty() ? 1 : remainingBytes / (1 + byteCount / values.size());
      int end = values.size() + Math.clamp(fittingCount, 1, MAX_KEYS_PER_CALL);
      List<byte[]> callKeys = keys.subList(values.size(), Math.min(end, keys.size()));
      try (Arena arena = Arena.ofConfined()) {
        byteCount +=
            callNative(
                () -> copyValues(fetchValues(callKeys, arena), remainingBytes, arena, values));
      }
    }
    return values;
  }

  @Override
  public void close() {
    callNative(() -> DESTROY_OPTIONS.invoke(options));
  }

  /** Returns a pointer to each key's value, or 0 for an absent key. */
  private long[] fetchValues(List<byte[]> keys, Arena arena) throws Throwable {
    long keyCount = keys.size();
    MemorySegment keyBytes = arena.allocate(keys.stream().mapToLong(key -> key.length).sum());
    MemorySegment keyPointers = arena.allocate(JAVA_LONG, keyCount);
    MemorySegment keyLengths = arena.allocate(JAVA_LONG, keyCount);
    long offset = 0;
    for (int index = 0; index < keys.size(); index++) {
      byte[] key = keys.get(index);
      MemorySegment.copy(key, 0, keyBytes, JAVA_BYTE, offset, key.length);
      keyPointers.setAtIndex(JAVA_LONG, index, keyBytes.address() + offset);
      keyLengths.setAtIndex(JAVA_LONG, index, key.length);
      offset += key.length;
    }
    MemorySegment values = arena.allocate(JAVA_LONG, keyCount);
    MemorySegment errors = arena.allocate(JAVA_LONG, keyCount);
    MULTI_GET.invokeExact(
        databaseStruct,
        options,
        columnFamilyStruct,
        keyCount,
        keyPointers,
        keyLengths,
        values,
        errors,
        false);
    for (long error : errors.toArray(JAVA_LONG)) {
      if (error != 0) {
        throw createException(ADDRESS_SPACE.getString(error));
      }
    }
    return values.toArray(JAVA_LONG);
  }

  /** Adds to {@code values} until {@code maxBytes} are reached, and returns the bytes added. */
  private static long copyValues(
      long[] pointers, long maxBytes, Arena arena, List<byte @Nullable []> values)
      throws Throwable {
    MemorySegment length = arena.allocate(JAVA_LONG);
    long byteCount = 0;
    for (long pointer : pointers) {
      if (byteCount < maxBytes) {
        byte[] value = null;
        if (pointer != 0) {
          long address = (long) GET_VALUE_BYTES.invokeExact(pointer, length);
          value = new byte[Math.toIntExact(length.get(JAVA_LONG, 0))];
          MemorySegment.copy(ADDRESS_SPACE, JAVA_BYTE, address, value, 0, value.length);
          byteCount += value.length;
        }
        values.add(value);
      }
      if (pointer != 0) {
        DESTROY_VALUE.invokeExact(pointer);
      }
    }
    return byteCount;
  }

  private static RocksDBException createException(String message) {
    Status.Code code =
        message.startsWith("Corruption") ? Status.Code.Corruption : Status.Code.IOError;
    return new RocksDBException(message, new Status(code, Status.SubCode.None, message));
  }

  private static <T> T callNative(NativeCall<T> call) {
    try {
      return call.invoke();
    } catch (RocksDBException exception) {
      throw RocksStorage.createError(exception);
    } catch (Throwable throwable) {
      throw new LinkageError("a call of RocksDB's C API failed", throwable);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(SymbolLookup.loaderLookup().findOrThrow("rocksdb_" + name), descriptor);
  }
}
