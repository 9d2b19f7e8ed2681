package io.kindb.backup.archive;

import io.kindb.control.metadata.MetadataState;
import java.util.List;

/**
 * The content of a base.
 *
 * @param metadata the state of the metadata group at the start of the base's log
 * @param objects {@link BaseChunk}s, in key order for each partition
 */
public record BaseManifest(MetadataState metadata, List<DataObject> objects) {}
