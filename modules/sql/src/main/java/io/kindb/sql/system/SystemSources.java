package io.kindb.sql.system;

import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Sequence;
import io.kindb.control.ClusterInspector;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.ActivitySource;
import io.kindb.transaction.audit.AuditReport;
import io.kindb.transaction.undo.DeleteHistory;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Where system relations obtain what the catalog does not hold. It belongs to one event loop.
 *
 * @param auditor takes a check that throws once the statement is cancelled, and a listener for its
 *     progress
 * @param sizeEstimator yields, for the id of a table, the bytes of it and of each index by their
 *     ids
 * @param settingNames the session parameters that {@code pg_settings} lists
 */
public record SystemSources(
    ClusterInspector inspector,
    Supplier<Promise<List<RunningCascade>>> cascadeLister,
    BiFunction<Runnable, Consumer<String>, Promise<AuditReport>> auditor,
    Function<Sequence, Promise<SequenceCounter>> sequenceReader,
    ActivitySource activity,
    IntFunction<Promise<Map<Integer, Long>>> sizeEstimator,
    Supplier<Promise<List<ReplicationSlot>>> slotLister,
    DeleteHistory deletes,
    List<String> settingNames) {}
