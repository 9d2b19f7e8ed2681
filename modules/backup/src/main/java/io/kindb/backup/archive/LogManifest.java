package io.kindb.backup.archive;

import io.kindb.control.metadata.MetadataCommand;
import java.util.List;

/**
 * The entries of all groups in one {@link LogInterval}.
 *
 * @param objects {@link LogChunk}s, in log order for each partition
 */
public record LogManifest(
    Cut end, List<MetadataCommand.Stamped> metadataCommands, List<DataObject> objects) {}
