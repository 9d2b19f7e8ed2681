package io.kindb.simulator.runtime;

import io.kindb.storage.GroupExporter;
import io.kindb.storage.StorageSnapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A persistent ordered map, so that a snapshot or a copy of a disk costs nothing. It is a treap
 * whose priorities are hashes of the keys.
 */
final class ImmutableTree implements StorageSnapshot {
  static final ImmutableTree EMPTY = new ImmutableTree(null);

  private record Node(
      byte[] key,
      byte[] value,
      int priority,
      @Nullable Node left,
      @Nullable Node right,
      long subtreeBytes) {
    Node(byte[] key, byte[] value, int priority, @Nullable Node left, @Nullable Node right) {
      this(
          key,
          value,
          priority,
          left,
          right,
          getSubtreeBytes(left) + getSubtreeBytes(right) + key.length + value.length);
    }

    Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
      return new Node(key, value, priority, newLeft, newRight);
    }
  }

  private final @Nullable Node root;

  private ImmutableTree(@Nullable Node root) {
    this.root = root;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Node node = root;
    while (node != null) {
      int order = Arrays.compareUnsigned(key, node.key());
      if (order == 0) {
        return node.value().clone();
      }
      node = order < 0 ? node.left() : node.right();
    }
    return null;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    visitRange(root, startKey, endKey, descending, visitor);
  }

  @Override
  public @Nullable GroupExporter openExporter(int groupId) {
    return SimulatedExporter.openIfLarge(this, groupId);
  }

  @Override
  public void close() {}

  ImmutableTree put(byte[] key, byte[] value) {
    int hash = Arrays.hashCode(key) * 0x9E3779B9;
    return new ImmutableTree(
        insert(root, new Node(key, value, (hash ^ (hash >>> 15)) * 0x85EBCA6B, null, null)));
  }

  ImmutableTree deleteRange(byte[] startKey, byte[] endKey) {
    return new ImmutableTree(removeRange(root, startKey, endKey));
  }

  long getSizeBytes() {
    return getSubtreeBytes(root);
  }

  private static long getSubtreeBytes(@Nullable Node node) {
    return node == null ? 0 : node.subtreeBytes();
  }

  private static Node insert(@Nullable Node node, Node leaf) {
    if (node == null) {
      return leaf;
    }
    int order = Arrays.compareUnsigned(leaf.key(), node.key());
    if (order == 0) {
      return leaf.withChildren(node.left(), node.right());
    }
    if (order < 0) {
      Node left = insert(node.left(), leaf);
      return left.priority() > node.priority()
          ? left.withChildren(left.left(), node.withChildren(left.right(), node.right()))
          : node.withChildren(left, node.right());
    }
    Node right = insert(node.right(), leaf);
    return right.priority() > node.priority()
        ? right.withChildren(node.withChildren(node.left(), right.left()), right.right())
        : node.withChildren(node.left(), right);
  }

  private static @Nullable Node removeRange(@Nullable Node node, byte[] startKey, byte[] endKey) {
    if (node == null) {
      return null;
    }
    if (Arrays.compareUnsigned(node.key(), startKey) < 0) {
      return node.withChildren(node.left(), removeRange(node.right(), startKey, endKey));
    }
    Node left = removeRange(node.left(), startKey, endKey);
    return Arrays.compareUnsigned(node.key(), endKey) >= 0
        ? node.withChildren(left, node.right())
        : merge(left, removeRange(node.right(), startKey, endKey));
  }

  private static @Nullable Node merge(@Nullable Node lower, @Nullable Node higher) {
    if (lower == null || higher == null) {
      return lower == null ? higher : lower;
    }
    return lower.priority() > higher.priority()
        ? lower.withChildren(lower.left(), merge(lower.right(), higher))
        : higher.withChildren(merge(lower, higher.left()), higher.right());
  }

  /** Returns false if {@code visitor} ended the scan. */
  private static boolean visitRange(
      @Nullable Node node, byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    if (node == null) {
      return true;
    }
    if (Arrays.compareUnsigned(node.key(), startKey) < 0) {
      return visitRange(node.right(), startKey, endKey, descending, visitor);
    }
    if (Arrays.compareUnsigned(node.key(), endKey) >= 0) {
      return visitRange(node.left(), startKey, endKey, descending, visitor);
    }
    return visitRange(
            descending ? node.right() : node.left(), startKey, endKey, descending, visitor)
        && visitor.visit(node.key().clone(), node.value().clone())
        && visitRange(
            descending ? node.left() : node.right(), startKey, endKey, descending, visitor);
  }
}
