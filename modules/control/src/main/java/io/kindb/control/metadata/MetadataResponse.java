package io.kindb.control.metadata;

import io.kindb.catalog.Catalog;
import io.kindb.control.AdminResponse;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.plan.PendingChange;
import io.kindb.kvclient.SchemaChangeOwner;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link MetadataRequest}. */
public sealed interface MetadataResponse {
  /** The node does not lead, or stopped leading while the request was in progress. */
  @Tag(1)
  record NotLeader(int leaderNodeId) implements MetadataResponse {}

  @Tag(2)
  record Done() implements MetadataResponse {}

  @Tag(3)
  record Rejected() implements MetadataResponse {}

  /** The wait ended; the request is to be sent again. */
  @Tag(4)
  record Pending() implements MetadataResponse {}

  @Tag(5)
  record Update(ImageUpdate update) implements MetadataResponse {}

  /** {@code catalogVersion} was the cluster's only live version during the request. */
  @Tag(6)
  record DdlLockGranted(long catalogVersion, @Since(5) List<PendingChange> pendingChanges)
      implements MetadataResponse {}

  @Tag(7)
  record JobFinished(JobResult result) implements MetadataResponse {}

  /** The job with that id is too old to be remembered. */
  @Tag(8)
  record UnknownJob() implements MetadataResponse {}

  @Tag(9)
  record Jobs(List<SchemaChangeStatus> jobs) implements MetadataResponse {}

  @Tag(10)
  record Administered(AdminResponse response) implements MetadataResponse {}

  @Tag(11)
  record PendingMoves(int count) implements MetadataResponse {}

  /** A batch has stopped at {@code catalogVersion}, which is rolled out. */
  @Tag(20)
  record BatchFinished(long catalogVersion, @Nullable JobError error) implements MetadataResponse {}

  @Tag(21)
  @Since(4)
  record JobOwner(SchemaChangeOwner owner) implements MetadataResponse {}

  @Tag(22)
  @Since(4)
  record StartToken(long token) implements MetadataResponse {}

  @Tag(40)
  @Since(5)
  record LoggedCatalog(Catalog catalog) implements MetadataResponse {}

  @Tag(45)
  @Since(5)
  record EncryptionKey(byte[] key) implements MetadataResponse {}
}
