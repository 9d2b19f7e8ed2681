package io.kindb.simulator.runtime;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.kindb.runtime.Disk;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Files in memory. Creating, replacing and deleting a file are atomic and durable. */
final class SimulatedDisk implements Disk {
  /** Unwinds blocking work at the point where its process stops. */
  private static final class ProcessStoppedError extends Error {
    private static final long serialVersionUID = 1;

    ProcessStoppedError() {
      super(null, null, false, false);
    }
  }

  private final RandomGenerator random;
  private final NavigableMap<String, SimulatedFile> filesByName = new TreeMap<>();

  /** The renamed stamps, with the names that they have after a power loss. */
  private final NavigableMap<String, String> syncedNamesByName = new TreeMap<>();

  /** The memory of the machine, which outlives its disks. */
  private final Map<String, byte[]> volatileFiles;

  private long remainingOperationCount = Long.MAX_VALUE;
  private boolean accessForbidden;
  private boolean isReplacementFailing;
  private LongSupplier availableBytes = () -> 0;
  private BooleanSupplier isCapacityEnforced = () -> false;

  SimulatedDisk(RandomGenerator random, Map<String, byte[]> volatileFiles) {
    this.random = random;
    this.volatileFiles = volatileFiles;
  }

  @Override
  public DiskFile openFile(String name) {
    checkAccess();
    return filesByName.computeIfAbsent(name, _ -> createFile(new byte[0]));
  }

  @Override
  public DiskFile openExistingFile(String name) {
    checkAccess();
    SimulatedFile file = filesByName.get(name);
    if (file == null) {
      throw new UncheckedIOException(new NoSuchFileException(name));
    }
    return file;
  }

  @Override
  public void deleteFile(String name) {
    countOperation();
    filesByName.remove(name);
    syncedNamesByName.remove(name);
  }

  @Override
  public long getFreeBytes() {
    checkAccess();
    return availableBytes.getAsLong()
        - filesByName.values().stream().mapToLong(SimulatedFile::getSizeBytes).sum();
  }

  @Override
  public List<String> listFiles(String directory) {
    checkAccess();
    String prefix = directory.isEmpty() || directory.endsWith("/") ? directory : directory + "/";
    return filesByName.keySet().stream()
        .filter(name -> name.startsWith(prefix) && name.indexOf('/', prefix.length()) < 0)
        .toList();
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    SimulatedFile file = filesByName.get(name);
    return file == null ? null : file.read(0, Integer.MAX_VALUE);
  }

  @Override
  public void replaceFile(String name, byte[] content) {
    if (isReplacementFailing) {
      throw new UncheckedIOException(new AccessDeniedException(name));
    }
    filesByName.put(name, createFile(content.clone()));
  }

  @Override
  public long createStamp(String name) {
    SimulatedFile stamp = createFile(new byte[0]);
    filesByName.put(name, stamp);
    return stamp.getFingerprint();
  }

  @Override
  public void createDirectoryStamp(String name) {
    createStamp(name);
  }

  @Override
  public boolean hasFingerprint(String name, long fingerprint) {
    SimulatedFile file = filesByName.get(name);
    return file != null && file.getFingerprint() == fingerprint;
  }

  /** The simulated file system has no links. */
  @Override
  public boolean isHardLinked(String name) {
    return false;
  }

  @Override
  public List<String> listStamps(String directory) {
    return listFiles(directory);
  }

  @Override
  public void deleteStamp(String name) {
    deleteFile(name);
  }

  @Override
  public long readStampId(String name) {
    return requireNonNull(filesByName.get(name), name).getFingerprint();
  }

  @Override
  public void renameStamp(String sourceName, String targetName) {
    countOperation();
    filesByName.put(targetName, requireNonNull(filesByName.remove(sourceName), sourceName));
    syncedNamesByName.put(
        targetName, requireNonNullElse(syncedNamesByName.remove(sourceName), sourceName));
  }

  @Override
  public void syncDirectory(String directory) {
    countOperation();
    listFiles(directory).forEach(syncedNamesByName::remove);
  }

  @Override
  public void syncAllFiles() {
    countOperation();
    filesByName.values().forEach(SimulatedFile::markSynced);
    syncedNamesByName.clear();
  }

  @Override
  public byte @Nullable [] readVolatileFile(String name) {
    return volatileFiles.get(name);
  }

  @Override
  public void writeVolatileFile(String name, byte[] content) {
    countOperation();
    volatileFiles.put(name, content.clone());
  }

  /** {@code supplier} returns the capacity that the store leaves to the files. */
  void setAvailableBytes(LongSupplier supplier) {
    availableBytes = supplier;
  }

  void setCapacityCheck(BooleanSupplier isEnforced) {
    isCapacityEnforced = isEnforced;
  }

  void failFileReplacements() {
    isReplacementFailing = true;
  }

  void checkCapacity() {
    long freeBytes = isCapacityEnforced.getAsBoolean() ? getFreeBytes() : 0;
    checkInvariant(freeBytes >= 0, "the disk has overflowed: freeBytes=%d", freeBytes);
  }

  void loseUnsyncedWrites() {
    syncedNamesByName.forEach(
        (name, syncedName) ->
            filesByName.put(syncedName, requireNonNull(filesByName.remove(name))));
    syncedNamesByName.clear();
    filesByName.values().forEach(file -> file.loseUnsyncedWrites(random));
  }

  /** A copied file has the fingerprint of the file of its name in {@code origin}, or a new one. */
  SimulatedDisk copy(RandomGenerator copyRandom, SimulatedDisk origin) {
    var copy = new SimulatedDisk(copyRandom, origin.volatileFiles);
    filesByName.forEach(
        (name, file) -> {
          SimulatedFile original = origin.filesByName.get(name);
          long fingerprint = original != null ? original.getFingerprint() : copyRandom.nextLong();
          copy.filesByName.put(
              name, new SimulatedFile(copy, file.read(0, Integer.MAX_VALUE), fingerprint));
        });
    return copy;
  }

  /** Runs {@code work} until it attempts more than {@code operationCount} modifications. */
  void runWithOperationLimit(int operationCount, Runnable work) {
    remainingOperationCount = operationCount;
    try {
      work.run();
    } catch (ProcessStoppedError _) {
      // The rest of the work is lost with the process.
    } finally {
      remainingOperationCount = Long.MAX_VALUE;
    }
  }

  /** While set, any access is a defect: an event loop of a started node would wait for it. */
  void setAccessForbidden(boolean forbidden) {
    accessForbidden = forbidden;
  }

  void checkAccess() {
    checkInvariant(!accessForbidden, "an event loop accesses the disk outside executeBlocking");
  }

  void countOperation() {
    checkAccess();
    if (remainingOperationCount-- <= 0) {
      throw new ProcessStoppedError();
    }
  }

  private SimulatedFile createFile(byte[] content) {
    countOperation();
    return new SimulatedFile(this, content, random.nextLong());
  }
}
