package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The live piece counts with which chunks are loaded. */
public final class InitialHealth {
  /** A number of chunks with equal health. */
  public record Group(Integer livePieces, Integer chunks) {
    public Group {
      Checks.requirePresent("live_pieces", livePieces);
      Checks.requireRange("chunks", chunks, 0, Integer.MAX_VALUE);
    }
  }

  private final boolean steadyState;
  private final List<Group> groups;

  private InitialHealth(boolean steadyState, List<Group> groups) {
    this.steadyState = steadyState;
    this.groups = groups;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static InitialHealth fromName(String name) {
    Checks.requireChoice("initial_health", name, List.of("steady_state"));
    return new InitialHealth(true, List.of());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static InitialHealth fromGroups(List<Group> groups) {
    return new InitialHealth(false, Checks.copyList("initial_health", groups));
  }

  void checkGroups(int totalPieces, int chunkCount) {
    for (int index = 0; index < groups.size(); index++) {
      checkRange(
          "initial_health[" + index + "].live_pieces",
          groups.get(index).livePieces(),
          0,
          totalPieces);
    }
    checkRange("the sum of initial_health[].chunks", countListedChunks(), 0, chunkCount);
  }

  int getMaxHealth(int totalPieces, int chunkCount) {
    return countListedChunks() < chunkCount
        ? totalPieces
        : groups.stream().mapToInt(Group::livePieces).max().orElse(0);
  }

  /** Returns the health of each chunk, in random order. */
  byte[] drawHealths(int chunkCount, int totalPieces, int repairThreshold, RandomGenerator random) {
    byte[] healths = new byte[chunkCount];
    for (int index = 0; index < chunkCount; index++) {
      healths[index] =
          (byte)
              (steadyState ? totalPieces - index % (totalPieces - repairThreshold) : totalPieces);
    }
    int start = 0;
    for (Group group : groups) {
      Arrays.fill(healths, start, start + group.chunks(), group.livePieces().byteValue());
      start += group.chunks();
    }
    for (int index = chunkCount - 1; index > 0; index--) {
      int otherIndex = random.nextInt(index + 1);
      byte health = healths[index];
      healths[index] = healths[otherIndex];
      healths[otherIndex] = health;
    }
    return healths;
  }

  private long countListedChunks() {
    return groups.stream().mapToLong(Group::chunks).sum();
  }
}
