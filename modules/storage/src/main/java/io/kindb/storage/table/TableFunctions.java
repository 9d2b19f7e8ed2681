package io.kindb.storage.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/** The hash, checksum and decompression functions of RocksDB's library, which must be loaded. */
@SuppressWarnings("restricted")
final class TableFunctions {
  /** RocksDB's {@code ChecksumType::kXXH3}. */
  static final int CHECKSUM_TYPE = 4;

  /** {@code rocksdb::Hash64(const char*, size_t)}. */
  private static final MethodHandle HASH =
      linkFunction("_ZN7rocksdb6Hash64EPKcm", FunctionDescriptor.of(JAVA_LONG, ADDRESS, JAVA_LONG));

  /** {@code rocksdb::ComputeBuiltinChecksum(ChecksumType, const char*, size_t)}. */
  private static final MethodHandle CHECKSUM =
      linkFunction(
          "_ZN7rocksdb22ComputeBuiltinChecksumENS_12ChecksumTypeEPKcm",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private static final MethodHandle DECOMPRESS =
      linkFunction(
          "LZ4_decompress_safe",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, ADDRESS, JAVA_INT, JAVA_INT));

  private TableFunctions() {}

  /** Returns the Bloom filters' hash of the first {@code length} bytes of {@code key}. */
  static long computeFilterHash(byte[] key, int length) {
    try {
      return (long) HASH.invokeExact(MemorySegment.ofArray(key), (long) length);
    } catch (Throwable cause) {
      throw new LinkageError("cannot hash a key of length=" + length, cause);
    }
  }

  static int computeChecksum(long address, int length) {
    try {
      return (int) CHECKSUM.invokeExact(CHECKSUM_TYPE, address, (long) length);
    } catch (Throwable cause) {
      throw new LinkageError("cannot compute the checksum of length=" + length, cause);
    }
  }

  /** Returns the size of the output, or a negative number if the input is malformed. */
  static int decompressBlock(long address, int length, byte[] output) {
    try {
      return (int)
          DECOMPRESS.invokeExact(address, MemorySegment.ofArray(output), length, output.length);
    } catch (Throwable cause) {
      throw new LinkageError("cannot decompress a block of length=" + length, cause);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            descriptor,
            Linker.Option.critical(/* allowHeapAccess= */ true));
  }
}
