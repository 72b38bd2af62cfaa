"""Writes shuffle-free kernel prototypes for 10 inputs. Arguments: class names.

A name is (Bytes|Planes)_GROUPS_ACCUMULATORS_BLOCKBYTES. Planes transposes to bit planes and needs 8 accumulators.
"""
import sys
from itertools import accumulate
from pathlib import Path

GROUP_SIZES = {2: [5, 5], 3: [3, 3, 4], 4: [2, 2, 3, 3], 5: [2] * 5}
TRANSPOSE = "IntVector t;" + "".join(
    f"t = s{low}.lanewise(LSHR, {shift}).lanewise(XOR, s{low + shift}).lanewise(AND, {mask});"
    f"s{low + shift} = s{low + shift}.lanewise(XOR, t); s{low} = s{low}.lanewise(XOR, t.lanewise(LSHL, {shift}));"
    for shift, mask in ((1, 0x55555555), (2, 0x33333333), (4, 0x0F0F0F0F)) for low in range(8) if not low & shift)


def generate_kernel(name):
    group_count, accumulator_count, block_bytes = map(int, name.split("_")[1:])
    uses_planes = name.startswith("Planes")
    vector = "IntVector" if uses_planes else "ByteVector"
    sizes = GROUP_SIZES[group_count]
    groups = list(zip(sizes, accumulate([0] + sizes), accumulate([0] + [1 << size for size in sizes])))

    def repeat_line(line):
        return "\n".join(line.replace("#", str(index)) for index in range(accumulator_count))

    def load_vector(offset):
        return f"{vector}.fromMemorySegment({vector}.SPECIES_PREFERRED, TABLES, {offset}, ORDER)"

    def generate_fill(size):
        body = ""
        for subset in range(1, 1 << size):
            remainder = subset & (subset - 1)
            value = (f"e{remainder}.lanewise(XOR, e{subset & -subset})" if remainder
                     else load_vector(f"offset + {subset} * BLOCK") if uses_planes
                     else f"ByteVector.fromArray(BYTES, input{subset.bit_length() - 1}, start + position)")
            statement = f"var e{subset} = {value};"
            if remainder or not uses_planes:
                statement += f"e{subset}.intoMemorySegment(TABLES, offset + {subset} * BLOCK, ORDER);\n"
            body += statement
        inputs = "".join(f"byte[] input{index} = inputs[column + {index}];" for index in range(size))
        return f"""static void fillTable{size}(byte[][] inputs, int column, int start, int base) {{ {inputs}
          for (int position = 0; position < BLOCK; position += LANES) {{
            long offset = (base + position) & MASK; {body} }} }}"""

    def read_entries(index):
        return "".join(f"entry{group} = base + entries[first + {index} + {group}];" for group in range(group_count))

    term = load_vector("entry0 + # * LANES") + "".join(
        f".lanewise(XOR, {load_vector(f'entry{group} + # * LANES')})" for group in range(1, group_count))
    if uses_planes:
        step = ("var top = s7; s7 = s6; s6 = s5; s5 = s4; s4 = s3.lanewise(XOR, top); s3 = s2.lanewise(XOR, top);"
                "s2 = s1.lanewise(XOR, top); s1 = s0; s0 = top;" + repeat_line(f"s# = {term}.lanewise(XOR, s#);"))
        store = repeat_line("s#.intoMemorySegment(TABLES, base + 64 * BLOCK + # * LANES, ORDER);")
        loop = "for (int position = 0; position < BLOCK; position += 8 * LANES) { long offset = (base + position) & MASK;"
        transposers = (
            "static void readPlanes(byte[] row, int start, int base) {" + loop
            + repeat_line("var s# = ByteVector.fromArray(BYTES, row, start + position + # * LANES).reinterpretAsInts();")
            + TRANSPOSE + repeat_line("s#.intoMemorySegment(TABLES, offset + # * LANES, ORDER);") + "}}"
            + "static void writePlanes(byte[] row, int start, int base) {" + loop
            + repeat_line(f"var s# = {load_vector('offset + # * LANES')};")
            + TRANSPOSE + repeat_line("s#.reinterpretAsBytes().intoArray(row, start + position + # * LANES);") + "}}")
    else:
        step = repeat_line(f"s# = {term}.lanewise(XOR, s#.lanewise(ADD, s#))"
                           ".lanewise(XOR, ZERO.blend(REDUCTION, s#.compare(LT, ZERO)));")
        store = repeat_line("s#.intoArray(output, start + position + # * LANES);")
        transposers = ""
    fills = "".join(
        "".join(f"readPlanes(inputs[{column + index}], block, {entry + (1 << index)} * BLOCK);"
                for index in range(size) if uses_planes)
        + f"fillTable{size}(inputs, {column}, block, {entry} * BLOCK);" for size, column, entry in groups)
    schedule = "".join(f"entries[count++] = (char) (({entry} + (bits >> {column} & {(1 << size) - 1})) * BLOCK);"
                       for size, column, entry in groups)
    return f"""package io.wimbrel.codec;
    import static jdk.incubator.vector.VectorOperators.*;
    import java.lang.foreign.*; import java.nio.*; import jdk.incubator.vector.*;
    final class {name} implements CodingKernel {{
      static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
      static final int LANES = BYTES.length(), BLOCK = {block_bytes}, MASK = (1 << 20) - 1;
      static final ByteOrder ORDER = ByteOrder.nativeOrder();
      static final MemorySegment TABLES = Arena.global().allocate(1 << 21, 4096);
      static final ByteVector ZERO = ByteVector.zero(BYTES), REDUCTION = ByteVector.broadcast(BYTES, (byte) 0x1d);
      public void multiplyMatrix(byte[] matrix, byte[][] inputs, byte[][] outputs, int start, int end) {{
        char[] entries = new char[outputs.length * {8 * group_count}];
        for (int row = 0, count = 0; row < outputs.length; row++) for (int bit = 7; bit >= 0; bit--) {{
          int bits = 0;
          for (int column = 0; column < 10; column++) bits |= (matrix[row * 10 + column] >> bit & 1) << column;
          {schedule} }}
        for (int position = start; position < end; position += BLOCK) {{
          int block = Math.min(position, end - BLOCK); {fills}
          for (int row = 0; row < outputs.length; row++) {{
            evaluateRow(entries, row * {8 * group_count}, outputs[row], block);
            {"writePlanes(outputs[row], block, 64 * BLOCK);" if uses_planes else ""} }} }} }}
      {transposers} {"".join(map(generate_fill, set(sizes)))}
      static void evaluateRow(char[] entries, int first, byte[] output, int start) {{
        for (int position = 0; position < BLOCK; position += {accumulator_count} * LANES) {{
          long base = position & MASK, entry0, entry1, entry2, entry3, entry4;
          {read_entries(0)} {repeat_line(f"var s# = {term};")}
          for (int index = {group_count}; index < {8 * group_count}; index += {group_count}) {{
            {read_entries("index")} {step} }}
          {store} }} }} }}"""


for class_name in sys.argv[1:]:
    Path(f"{class_name}.java").write_text(generate_kernel(class_name))
