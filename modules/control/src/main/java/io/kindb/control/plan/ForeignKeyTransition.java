package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ForeignKey.State;
import org.jspecify.annotations.Nullable;

/**
 * The states of one foreign key. At least one of {@code base} and {@code target} is present.
 *
 * @param twin for an added key, a twin in the base; for a dropped key, a twin in the target. The
 *     twin keeps the edge enforced and indexed, so the key appears or disappears in one version.
 * @param dependent whether the change also adds or drops the index that the key references. Writers
 *     may look up parents in that index only while it is complete.
 */
record ForeignKeyTransition(
    @Nullable ForeignKey base,
    @Nullable ForeignKey target,
    @Nullable ForeignKey twin,
    boolean dependent) {
  /** Returns the key in {@code phase}, or null if it is absent. */
  @Nullable ForeignKey computeKey(Phase phase) {
    if (twin == null && base == null) {
      return computeAddedKey(requireNonNull(target), phase);
    }
    if (twin == null && target == null) {
      return computeDroppedKey(requireNonNull(base), phase);
    }
    return phase.isBefore(Phase.PUBLISH) ? base : target;
  }

  /** Returns the check of existing references, or null if none is requested or needed. */
  Work.@Nullable ValidateReferences findReferenceValidation() {
    ForeignKey enforcedKey = findEnforcedKey();
    if (target == null || !target.validated() || (enforcedKey != null && enforcedKey.validated())) {
      return null;
    }
    return new Work.ValidateReferences(
        enforcedKey == null ? target.id() : enforcedKey.id(), target.name());
  }

  /** Returns whether existing rows must be checked for keys that are NULL only in part. */
  boolean needsMatchFullValidation() {
    ForeignKey enforcedKey = findEnforcedKey();
    return target != null
        && target.validated()
        && target.matchFull()
        && target.childColumnIds().size() > 1
        && !(enforcedKey != null && enforcedKey.validated() && enforcedKey.matchFull());
  }

  private @Nullable ForeignKey findEnforcedKey() {
    return base != null ? base : twin;
  }

  private ForeignKey computeAddedKey(ForeignKey key, Phase phase) {
    return switch (phase) {
      case ADD_DELETE_ONLY -> key.withState(State.DELETE_ONLY).withValidated(false);
      case ADD_WRITE_ONLY ->
          key.withState(dependent ? State.DELETE_ONLY : State.WRITE_ONLY).withValidated(false);
      case ADD_DEPENDENT_WRITE_ONLY -> key.withState(State.WRITE_ONLY).withValidated(false);
      case ADD_GUARDED, SWITCH_STORAGE -> key.withState(State.GUARDED).withValidated(false);
      case PUBLISH -> key.withState(State.PUBLIC_STRICT);
      case DROP_GUARDED, DROP_WRITE_ONLY, DROP_DEPENDENT_DELETE_ONLY, DROP_DELETE_ONLY, COMPLETE ->
          key;
    };
  }

  private @Nullable ForeignKey computeDroppedKey(ForeignKey key, Phase phase) {
    return switch (phase) {
      case ADD_DELETE_ONLY, ADD_WRITE_ONLY, ADD_DEPENDENT_WRITE_ONLY, ADD_GUARDED, SWITCH_STORAGE ->
          key;
      case PUBLISH -> key.withState(State.PUBLIC_STRICT);
      case DROP_GUARDED -> key.withState(State.GUARDED);
      case DROP_WRITE_ONLY -> key.withState(State.WRITE_ONLY);
      case DROP_DEPENDENT_DELETE_ONLY ->
          key.withState(dependent ? State.DELETE_ONLY : State.WRITE_ONLY);
      case DROP_DELETE_ONLY -> key.withState(State.DELETE_ONLY);
      case COMPLETE -> null;
    };
  }
}
