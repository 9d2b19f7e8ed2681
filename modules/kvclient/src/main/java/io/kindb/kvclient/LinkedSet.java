package io.kindb.kvclient;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set in insertion order, whose elements hold their own links. A {@code LinkedHashSet} would need
 * the identity hash of each new element, which is a call into the virtual machine.
 */
final class LinkedSet<T extends LinkedSet.Element<T>> {
  /** Belongs to at most one set. */
  abstract static class Element<T> {
    @Nullable T previous;
    @Nullable T next;
    boolean isLinked;
  }

  private @Nullable T first;
  private @Nullable T last;
  private int size;

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Returns the oldest element. {@link Element#next} leads to the others. */
  @Nullable T findFirst() {
    return first;
  }

  /** Returns a copy. */
  List<T> listElements() {
    var elements = new ArrayList<T>(size);
    for (T element = first; element != null; element = element.next) {
      elements.add(element);
    }
    return elements;
  }

  /** {@code element} must never have been in a set. */
  void addElement(T element) {
    element.previous = last;
    element.isLinked = true;
    if (last == null) {
      first = element;
    } else {
      last.next = element;
    }
    last = element;
    size++;
  }

  /** Has no effect if {@code element} has been removed. */
  void removeElement(T element) {
    if (!element.isLinked) {
      return;
    }
    if (element.previous == null) {
      first = element.next;
    } else {
      element.previous.next = element.next;
    }
    if (element.next == null) {
      last = element.previous;
    } else {
      element.next.previous = element.previous;
    }
    element.previous = null;
    element.next = null;
    element.isLinked = false;
    size--;
  }
}
