package io.kindb.sql.system;

import io.kindb.cascade.RunningCascade;
import io.kindb.catalog.Sequence;
import io.kindb.control.ClusterInspector;
import io.kindb.control.stream.ReplicationSlot;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.ActivityCollector;
import io.kindb.transaction.audit.AuditReport;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Where system relations obtain what the catalog does not hold. It belongs to one event loop.
 *
 * @param auditor takes a check that throws once the statement is cancelled
 * @param queryLister as {@link ActivityCollector#listQueries}
 * @param settingNames the session parameters that {@code pg_settings} lists
 */
public record SystemSources(
    ClusterInspector inspector,
    Supplier<Promise<List<RunningCascade>>> cascadeLister,
    Function<Runnable, Promise<AuditReport>> auditor,
    Function<Sequence, Promise<SequenceCounter>> sequenceReader,
    Supplier<Promise<ActivityCollector.SessionList>> sessionLister,
    Function<Boolean, Promise<ActivityCollector.QueryList>> queryLister,
    Supplier<Promise<List<ReplicationSlot>>> slotLister,
    List<String> settingNames) {}
