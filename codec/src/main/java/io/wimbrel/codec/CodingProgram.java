package io.wimbrel.codec;

import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A linear map from input rows to output rows, factored into small matrices. It runs all steps on
 * one tile of the rows at a time, so the temporary rows stay in the L2 cache. Thread-safe.
 *
 * <p>Steps name rows by slot: first the inputs, then the outputs, then the temporary rows.
 */
final class CodingProgram {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;
  private static final int TILE_BYTES = 2048;

  /** Keeps the temporary rows from mapping to the same cache sets. */
  private static final int PADDING_BYTES = 192;

  @SuppressWarnings("ArrayRecordComponent")
  private record Step(RowMultiplier multiplier, int[] inputSlots, int[] outputSlots) {}

  static final class Builder {
    private final CodingKernel kernel;
    private final int inputCount;
    private final int outputCount;
    private final List<Step> steps = new ArrayList<>();
    private int temporaryCount;

    Builder(CodingKernel kernel, int inputCount, int outputCount) {
      this.kernel = kernel;
      this.inputCount = inputCount;
      this.outputCount = outputCount;
    }

    int getOutputSlot(int outputIndex) {
      return inputCount + outputIndex;
    }

    int[] allocateSlots(int slotCount) {
      int firstSlot = inputCount + outputCount + temporaryCount;
      temporaryCount += slotCount;
      return IntStream.range(firstSlot, firstSlot + slotCount).toArray();
    }

    RowMultiplier prepareMatrix(byte[] matrix, int columnCount) {
      return kernel.prepareMatrix(matrix, columnCount);
    }

    void addProduct(RowMultiplier multiplier, int[] inputSlots, int[] outputSlots) {
      steps.add(new Step(multiplier, inputSlots, outputSlots));
    }

    void addProduct(byte[] matrix, int[] inputSlots, int[] outputSlots) {
      addProduct(prepareMatrix(matrix, inputSlots.length), inputSlots, outputSlots);
    }

    /** Adds each row of termSlots to the corresponding row of sumSlots. */
    void addAccumulation(int[] termSlots, int[] sumSlots) {
      steps.add(new Step(CodingProgram::accumulateRows, termSlots, sumSlots));
    }

    CodingProgram build() {
      return new CodingProgram(this);
    }
  }

  private final int inputCount;
  private final int outputCount;
  private final int temporaryCount;
  private final List<Step> steps;

  private CodingProgram(Builder builder) {
    inputCount = builder.inputCount;
    outputCount = builder.outputCount;
    temporaryCount = builder.temporaryCount;
    steps = List.copyOf(builder.steps);
  }

  /** Computes the first length bytes of each output. No output may overlap another row. */
  void computeRows(Rows inputs, Rows outputs, int length) {
    if (inputs.getCount() != inputCount || outputs.getCount() != outputCount) {
      throw new IllegalArgumentException(
          "the program needs %d inputs and %d outputs, but had %d and %d"
              .formatted(inputCount, outputCount, inputs.getCount(), outputs.getCount()));
    }
    int stride = Math.min(length, TILE_BYTES) + PADDING_BYTES;
    byte[] temporaries = PieceBuffers.acquireBuffer(temporaryCount * stride);
    int operandCount = inputCount + outputCount;
    Rows slots =
        Rows.splitArray(temporaries, -operandCount * stride, stride, operandCount + temporaryCount);
    for (int position = 0; position < length; position += TILE_BYTES) {
      // The last tile overlaps its predecessor, if the kernels would take a slower path otherwise.
      int tileStart = Math.min(position, Math.max(0, length - CodingKernel.MIN_VECTOR_BYTES));
      bindSlots(slots, 0, inputs, tileStart);
      bindSlots(slots, inputCount, outputs, tileStart);
      for (Step step : steps) {
        step.multiplier()
            .multiplyRows(
                selectSlots(slots, step.inputSlots()),
                selectSlots(slots, step.outputSlots()),
                0,
                Math.min(TILE_BYTES, length - tileStart));
      }
    }
    PieceBuffers.releaseBuffer(temporaries);
  }

  private static void bindSlots(Rows slots, int firstSlot, Rows rows, int tileStart) {
    for (int row = 0; row < rows.getCount(); row++) {
      slots.setRow(firstSlot + row, rows.arrays()[row], rows.offsets()[row] + tileStart);
    }
  }

  private static Rows selectSlots(Rows slots, int[] indexes) {
    Rows selected = Rows.createUnset(indexes.length);
    for (int row = 0; row < indexes.length; row++) {
      selected.setRow(row, slots.arrays()[indexes[row]], slots.offsets()[indexes[row]]);
    }
    return selected;
  }

  private static void accumulateRows(Rows terms, Rows sums, int start, int end) {
    for (int row = 0; row < sums.getCount(); row++) {
      byte[] term = terms.arrays()[row];
      byte[] sum = sums.arrays()[row];
      int termOffset = terms.offsets()[row];
      int sumOffset = sums.offsets()[row];
      int position = start;
      for (; position <= end - SPECIES.length(); position += SPECIES.length()) {
        ByteVector.fromArray(SPECIES, sum, sumOffset + position)
            .lanewise(XOR, ByteVector.fromArray(SPECIES, term, termOffset + position))
            .intoArray(sum, sumOffset + position);
      }
      for (; position < end; position++) {
        sum[sumOffset + position] ^= term[termOffset + position];
      }
    }
  }
}
