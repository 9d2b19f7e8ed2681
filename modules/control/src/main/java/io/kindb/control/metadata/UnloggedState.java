package io.kindb.control.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The part of the metadata group's state that is in no change log, and so in no backup.
 *
 * @param backupState the last {@link MetadataCommand.SaveBackupState}
 * @param encryptionKey encrypts the credentials that the cluster stores in rows
 */
public record UnloggedState(byte @Nullable [] backupState, byte @Nullable [] encryptionKey) {
  static final UnloggedState EMPTY = new UnloggedState(null, null);

  /** Returns null if {@code command} belongs in the change log. */
  @Nullable UnloggedState tryApplyCommand(MetadataCommand command) {
    return switch (command) {
      case MetadataCommand.SaveBackupState(byte[] state) -> new UnloggedState(state, encryptionKey);
      case MetadataCommand.CreateEncryptionKey(byte[] key) ->
          encryptionKey != null ? this : new UnloggedState(backupState, key);
      default -> null;
    };
  }
}
