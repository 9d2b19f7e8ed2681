package io.kindb.control.membership;

import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Since;
import org.jspecify.annotations.Nullable;

/**
 * The content of the file that identifies a data directory. It is durable before any other node
 * learns the id, so a node that loses its disk never returns under its old one (I4).
 *
 * @param founder the node whose initialization has reserved this one
 * @param maxAnnouncedVersion the highest cluster version that any release has supported on this
 *     store. It is durable before the cluster learns of that support.
 */
record MemberIdentity(
    long storeId, @Nullable NodeAddress founder, @Since(3) int maxAnnouncedVersion) {}
