package io.kindb.bench.model;

import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Share;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The expected rows of one share, kept between runs so that a run need not start with a scan. */
public record ModelFile(Path path, Dataset dataset, Share share) {
  private static final int BUFFER_SIZE = 1 << 20;

  /** Returns the rows of each workspace, by offset within the share. */
  public List<RowStore> readWorkspaces() throws IOException {
    try (var input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path), BUFFER_SIZE))) {
      String header = input.readUTF();
      if (!header.equals(formatHeader())) {
        throw new IOException(
            "%s describes %s, expected %s".formatted(path, header, formatHeader()));
      }
      var workspaces = new ArrayList<RowStore>();
      while (workspaces.size() < share.countWorkspaces(dataset)) {
        workspaces.add(RowStore.readFrom(input));
      }
      return workspaces;
    }
  }

  /** Replaces the file's contents. No request may be running. */
  public void writeModel(Model model) throws IOException {
    try (var output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), BUFFER_SIZE))) {
      output.writeUTF(formatHeader());
      for (int offset = 0; offset < share.countWorkspaces(dataset); offset++) {
        model.getWorkspace(offset).getRows().writeTo(output);
      }
    }
  }

  private String formatHeader() {
    return share + " of " + dataset;
  }
}
