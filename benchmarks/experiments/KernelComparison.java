package io.wimbrel.codec;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Prints median input GB/s of the named kernels for 2, 8 and 20 outputs, in and out of cache. */
public final class KernelComparison {
  private static final int START = 433;
  private static final int END = START + 640 * 1024;
  private static final int ROUND_COUNT = 5;

  public static void main(String[] names) throws ReflectiveOperationException {
    var threads = ManagementFactory.getThreadMXBean();
    var random = new SplittableRandom(1);
    byte[][][] inputs = new byte[32][10][END];
    byte[][][] outputs = new byte[32][20][END];
    Arrays.stream(inputs).flatMap(Arrays::stream).forEach(random::nextBytes);
    byte[] matrix = new byte[200];
    random.nextBytes(matrix);
    byte[][] expected = new byte[6][2048];
    new ScalarKernel().multiplyMatrix(matrix, inputs[0], expected, 0, 2048);
    var kernels = new CodingKernel[names.length];
    for (int index = 0; index < names.length; index++) {
      Class<?> type = Class.forName("io.wimbrel.codec." + names[index]);
      kernels[index] = (CodingKernel) type.getDeclaredConstructor().newInstance();
      byte[][] actual = new byte[6][2048];
      for (long start = System.nanoTime(); System.nanoTime() - start < 1.2e9; ) {
        kernels[index].multiplyMatrix(matrix, inputs[0], actual, 0, 2048);
      }
      if (!Arrays.deepEquals(actual, expected)) {
        throw new IllegalStateException(names[index] + " differs from ScalarKernel");
      }
    }
    double[][][] rates = new double[names.length][6][ROUND_COUNT];
    int call = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int column = 0; column < 6; column++) {
        for (int index = 0; index < names.length; index++) {
          long startNanos = threads.getCurrentThreadCpuTime();
          long elapsedNanos;
          int firstCall = call;
          do {
            int chunk = call++ % (column < 3 ? 1 : 32);
            byte[][] rows = Arrays.copyOf(outputs[chunk], new int[] {2, 8, 20}[column % 3]);
            kernels[index].multiplyMatrix(matrix, inputs[chunk], rows, START, END);
            elapsedNanos = threads.getCurrentThreadCpuTime() - startNanos;
          } while (elapsedNanos < 4e7);
          rates[index][column][round] = (call - firstCall) * 10.0 * (END - START) / elapsedNanos;
        }
      }
    }
    for (int index = 0; index < names.length; index++) {
      System.out.print(names[index]);
      for (double[] samples : rates[index]) {
        Arrays.sort(samples);
        System.out.printf(" %.2f", samples[ROUND_COUNT / 2]);
      }
      System.out.println();
    }
  }
}
