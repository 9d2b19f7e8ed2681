package io.kindb.control.stream;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The cluster's slots, in one internal row. Every edit must be safe to repeat, since an unknown
 * outcome is retried.
 */
final class SlotStore {
  /** The stored form. */
  record SlotList(List<ReplicationSlot> slots) {}

  /** Relation id 8200 is above that of the commit decision, and below the ids of any catalog. */
  private static final byte[] ROW_KEY = Keys.createRelationPrefix(1, 8_200);

  private static final int FORMAT = 1;
  private static final Codec<SlotList> CODEC = RecordCodec.create(SlotList.class);

  private final Gateway gateway;

  SlotStore(Gateway gateway) {
    this.gateway = gateway;
  }

  Promise<List<ReplicationSlot>> readSlots() {
    return InternalRows.executeWithRetries(
        gateway, rows -> rows.readRow(ROW_KEY).map(this::decodeSlots));
  }

  /** Stores the changes that {@code edit} makes to the list, and yields its result. */
  <T> Promise<T> editSlots(Function<List<ReplicationSlot>, T> edit) {
    return InternalRows.executeWithRetries(
        gateway,
        rows ->
            rows.readRow(ROW_KEY)
                .then(
                    stored -> {
                      List<ReplicationSlot> oldSlots = decodeSlots(stored);
                      var slots = new ArrayList<>(oldSlots);
                      T result = edit.apply(slots);
                      if (slots.equals(oldSlots)) {
                        return Promise.of(result);
                      }
                      ByteWriter writer = InternalRows.startPayload(FORMAT);
                      writer.writeBytes(
                          gateway.clusterVersion().encode(CODEC, new SlotList(slots)));
                      return rows.replaceRow(ROW_KEY, stored.orElse(null), writer.toByteArray())
                          .map(
                              timestamp ->
                                  timestamp
                                      .map(_ -> result)
                                      .orElseThrow(
                                          () ->
                                              new RetryException(
                                                  RetryException.Reason.CHECK_CONFLICT)));
                    }));
  }

  /**
   * Replaces {@code expected} with the result of {@code edit}. Fails if it was dropped, or has
   * another owner.
   */
  Promise<ReplicationSlot> updateSlot(
      ReplicationSlot expected, UnaryOperator<ReplicationSlot> edit) {
    return editSlots(
        slots -> {
          ReplicationSlot current =
              slots.stream()
                  .filter(slot -> slot.holderId() == expected.holderId())
                  .findFirst()
                  .orElseThrow(() -> createUndefinedError(expected.name()));
          ReplicationSlot edited = edit.apply(current);
          if (!edited.equals(current)) {
            if (current.state() == ReplicationSlot.State.DROPPING) {
              throw createUndefinedError(expected.name());
            }
            if (!Objects.equals(current.owner(), expected.owner())) {
              throw createAcquiredError(expected.name());
            }
            slots.set(slots.indexOf(current), edited);
          }
          return edited;
        });
  }

  Promise<Unit> recordLoss(ReplicationSlot lost) {
    return editSlots(
        slots -> {
          slots.replaceAll(
              slot ->
                  slot.holderId() == lost.holderId() && slot.state() == ReplicationSlot.State.READY
                      ? slot.withState(ReplicationSlot.State.LOST)
                      : slot);
          return Unit.VALUE;
        });
  }

  static SqlException createUndefinedError(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "replication slot \"%s\" does not exist".formatted(name));
  }

  private List<ReplicationSlot> decodeSlots(Optional<byte[]> storedValue) {
    return storedValue
        .map(
            value ->
                gateway
                    .clusterVersion()
                    .decode(
                        CODEC,
                        InternalRows.openContent(value, FORMAT).readBytes(),
                        "the replication slots")
                    .slots())
        .orElse(List.of());
  }

  static SqlException createAcquiredError(String name) {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "replication slot \"%s\" was acquired by another session".formatted(name));
  }
}
