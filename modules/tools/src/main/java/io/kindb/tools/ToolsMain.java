package io.kindb.tools;

import io.kindb.bench.BenchCommand;
import io.kindb.cli.Main;
import io.kindb.simulator.SimulatorCommand;
import picocli.CommandLine;

/** The entry point of every command but {@code node}, whose class path omits the tools. */
public final class ToolsMain {
  private ToolsMain() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return Main.createCommandLine(DemoCommand.class, SimulatorCommand.class, BenchCommand.class);
  }
}
