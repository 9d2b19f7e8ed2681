package io.kindb.control.metadata;

import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.plan.Step;
import io.kindb.runtime.Tag;
import java.util.List;

/** An entry of the metadata group's log. One whose precondition no longer holds has no effect. */
public sealed interface MetadataCommand {
  /** Sets the first image, which the founders have received from the node that ran the init. */
  @Tag(1)
  record Found(ClusterImage image) implements MetadataCommand {}

  /** The leader has at most one of these outstanding, so it is based on the current topology. */
  @Tag(2)
  record ChangeTopology(ImageDelta.TopologyChange change) implements MetadataCommand {}

  /** Publishes a job's first version, if no job is running and its base is the current version. */
  @Tag(3)
  record StartJob(JobHeader header, List<Step> steps) implements MetadataCommand {}

  /**
   * States that {@code catalogVersion} is rolled out and its work has ended. Publishes the job's
   * next version, or finishes the job.
   */
  @Tag(4)
  record CompleteStep(long catalogVersion) implements MetadataCommand {}

  @Tag(5)
  record RecordProgress(long catalogVersion, WorkProgress progress) implements MetadataCommand {}

  @Tag(6)
  record FailJob(long jobId, JobError error) implements MetadataCommand {}
}
