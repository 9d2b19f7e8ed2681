package io.kindb.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stored replica knows to be committed. The group may have committed more.
 *
 * @param checkpoint the result of {@link StateMachine#serializeState}, or null for a new group
 * @param commands the entries for {@link StateMachine#apply} that follow {@code checkpoint}
 */
public record CommittedState(byte @Nullable [] checkpoint, List<byte[]> commands) {}
