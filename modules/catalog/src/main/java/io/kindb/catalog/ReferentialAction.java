package io.kindb.catalog;

import io.kindb.runtime.Tag;

/** What happens to a child row when its parent key is deleted or updated. */
public enum ReferentialAction {
  @Tag(0)
  NO_ACTION,
  @Tag(1)
  RESTRICT,
  @Tag(2)
  CASCADE,
  @Tag(3)
  SET_NULL
}
