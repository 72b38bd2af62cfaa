package io.wimbrel.codec;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;

/** Selects the faster vector kernel for this processor. Both compute the same bytes. */
final class VectorKernels {
  static final CodingKernel PREFERRED =
      hasFullWidthShuffle() ? new ShuffleKernel() : new HornerKernel();

  private VectorKernels() {}

  /** Returns whether one instruction permutes all bytes of a vector. */
  private static boolean hasFullWidthShuffle() {
    int vectorBits = ByteVector.SPECIES_PREFERRED.vectorBitSize();
    return !System.getProperty("os.arch").equals("amd64")
        || vectorBits <= 128
        || (vectorBits == 512 && hasProcessorFlag("avx512vbmi"));
  }

  private static boolean hasProcessorFlag(String flag) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
      return lines.filter(line -> line.startsWith("flags")).findFirst().orElse("").contains(flag);
    } catch (IOException e) {
      return false;
    }
  }
}
