package io.kindb.bench;

import io.kindb.bench.giant.GiantWorkspace;
import picocli.CommandLine.Option;

/** The options that describe a giant workspace. */
final class GiantOptions {
  @Option(
      names = "--shape",
      description = "tree: a workspace of the usual shape; direct: a task with attachments only.")
  GiantWorkspace.Shape shape = GiantWorkspace.Shape.TREE;

  @Option(
      names = "--descendants",
      converter = Converters.PositiveInteger.class,
      description = "Rows below a deleted row.")
  int descendantCount = 500_000;
}
