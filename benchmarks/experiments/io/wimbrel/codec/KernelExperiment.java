package io.wimbrel.codec;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Usage: KernelExperiment KERNEL_CLASS. Prints input GB/s in cache / out of cache for 2, 8 and 20 outputs. */
public final class KernelExperiment {
  public static void main(String[] arguments) throws Exception {
    var kernel = (CodingKernel) Class.forName("io.wimbrel.codec." + arguments[0] + "Kernel").getDeclaredConstructor().newInstance();
    var random = new SplittableRandom(1);
    int length = 640 << 10;
    int start = Integer.getInteger("start", 433);
    byte[] matrix = new byte[200];
    random.nextBytes(matrix);
    for (int call = 0; call < 10_000; call++) {
      kernel.multiplyMatrix(matrix, new byte[10][2100], new byte[6][2100], 0, 2100);
    }
    byte[][][] inputs = new byte[32][10][start + length];
    byte[][][] allOutputs = new byte[32][20][start + length];
    Arrays.stream(inputs).flatMap(Arrays::stream).forEach(random::nextBytes);
    for (int outputCount : new int[] {2, 8, 20}) {
      byte[][][] outputs = Arrays.stream(allOutputs).map(rows -> Arrays.copyOf(rows, outputCount)).toArray(byte[][][]::new);
      for (int chunkCount : new int[] {1, 32}) {
        double[] rates = new double[5];
        int call = 0;
        for (int slice = 0; slice < rates.length; slice++) {
          long startNanos = System.nanoTime();
          int firstCall = call;
          for (; System.nanoTime() - startNanos < 50_000_000; call++) {
            kernel.multiplyMatrix(matrix, inputs[call % chunkCount], outputs[call % chunkCount], start, start + length);
          }
          rates[slice] = 10.0 * length * (call - firstCall) / (System.nanoTime() - startNanos);
        }
        Arrays.sort(rates);
        System.out.printf(chunkCount == 1 ? " %.1f" : "/%.1f", rates[2]);
      }
      byte[][] expected = new byte[outputCount][start + 9000];
      new ScalarKernel().multiplyMatrix(matrix, inputs[0], expected, start, start + 9000);
      for (int row = 0; row < outputCount; row++) {
        if (!Arrays.equals(expected[row], start, start + 9000, outputs[0][row], start, start + 9000)) {
          throw new IllegalStateException("row " + row + " differs from the scalar kernel's");
        }
      }
    }
    System.out.println();
  }
}
