package io.kindb.kvclient.advisory;

import io.kindb.catalog.Keys;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored holders of all keys with one hash. The number of buckets is fixed, so storage does not
 * grow with the number of keys that were ever locked.
 */
record LockBucket(List<Holder> holders) {
  /** One acquisition. The event loop {@code loopIndex} of {@code nodeId} knows if it has ended. */
  record Holder(AdvisoryKey key, int nodeId, int loopIndex, long token) {}

  static final int MAX_HOLDER_COUNT = 256;

  /** The first of the relation ids that are reserved for buckets, below those of any catalog. */
  private static final int FIRST_RELATION_ID = 4096;

  private static final int BUCKET_COUNT = 4096;
  private static final int FORMAT = 1;
  private static final int FORMAT_WITH_DATABASES = 7;
  private static final Codec<LockBucket> CODEC = RecordCodec.create(LockBucket.class);

  static int computeIndex(AdvisoryKey key) {
    return Math.floorMod(Long.hashCode(key.value()), BUCKET_COUNT);
  }

  static byte[] createRowKey(AdvisoryKey key, int partitionCount) {
    int bucketIndex = computeIndex(key);
    return Keys.createRelationPrefix(
        1 + bucketIndex % partitionCount, FIRST_RELATION_ID + bucketIndex);
  }

  static LockBucket decode(byte @Nullable [] storedValue) {
    return storedValue == null
        ? new LockBucket(List.of())
        : CODEC.readToEnd(InternalRows.openContent(storedValue, FORMAT_WITH_DATABASES));
  }

  byte[] encodePayload(long keyStamp) {
    boolean hasDatabases = holders.stream().anyMatch(holder -> holder.key.databaseId() != null);
    ByteWriter writer =
        InternalRows.startPayload(hasDatabases ? FORMAT_WITH_DATABASES : FORMAT, keyStamp);
    CODEC.write(writer, this);
    return writer.toByteArray();
  }
}
