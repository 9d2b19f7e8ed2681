package io.kindb.control.membership;

import io.kindb.runtime.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * The content of the file that identifies a data directory. It is durable before any other node
 * learns the id, so a node that loses its disk never returns under its old one (I4).
 *
 * @param founder the node whose initialization has reserved this one
 */
record StoreIdentity(long storeId, @Nullable NodeAddress founder) {}
