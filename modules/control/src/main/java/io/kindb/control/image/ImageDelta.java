package io.kindb.control.image;

import io.kindb.catalog.Catalog;
import io.kindb.control.ClusterSettings;
import io.kindb.control.plan.CatalogDelta;
import io.kindb.control.plan.RewriteDefinition;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What turns one revision of the {@link ClusterImage} into the next. */
public sealed interface ImageDelta {
  /**
   * Publishes the next catalog version, which may be {@linkplain Catalog#transitional
   * transitional}.
   *
   * @param rewrites those that run under this version
   */
  @Tag(1)
  record CatalogChange(
      CatalogDelta delta,
      @Since(2) boolean transitional,
      @Since(4) List<RewriteDefinition> rewrites)
      implements ImageDelta {}

  /**
   * Replaces parts of the topology. The collections are filled in before the change is proposed.
   *
   * @param members the new and the changed members
   * @param assignments the changed assignments, by group id
   * @param clusterVersion the new cluster version, or 0
   */
  @Tag(2)
  record TopologyChange(
      @Nullable ClusterSettings settings,
      List<Member> members,
      List<Integer> removedNodeIds,
      SortedMap<Integer, Assignment> assignments,
      @Since(2) int clusterVersion)
      implements ImageDelta {
    /** Returns an empty change, or one that only replaces the settings. */
    public static TopologyChange create(@Nullable ClusterSettings settings) {
      return new TopologyChange(settings, new ArrayList<>(), new ArrayList<>(), new TreeMap<>(), 0);
    }

    public static TopologyChange createUpgrade(int clusterVersion) {
      return new TopologyChange(null, List.of(), List.of(), new TreeMap<>(), clusterVersion);
    }

    public boolean isEmpty() {
      return settings == null
          && members.isEmpty()
          && removedNodeIds.isEmpty()
          && assignments.isEmpty()
          && clusterVersion == 0;
    }
  }

  /** Removes gateways, and then admits {@code applicant}. Applying it again changes nothing. */
  @Tag(3)
  @Since(7)
  record GatewayChange(List<Integer> removedIds, @Nullable NodeDescriptor applicant)
      implements ImageDelta {}
}
