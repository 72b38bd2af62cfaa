package io.wimbrel.benchmarks.client;

import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Supplies content of any length at the cost of a copy: a version is the cyclic sequence of random
 * bytes from its start position. The period is prime, so a misplaced chunk never matches.
 */
final class ContentPool {
  static final int PERIOD_BYTES = 16_777_213;

  private final byte[] bytes = new byte[PERIOD_BYTES];

  ContentPool(long seed) {
    new SplittableRandom(seed).nextBytes(bytes);
  }

  HttpRequest.BodyPublisher createPublisher(int start, long length) {
    List<HttpRequest.BodyPublisher> segments = new ArrayList<>();
    long offset = 0;
    while (offset < length) {
      int position = Math.floorMod(start + offset, PERIOD_BYTES);
      int count = (int) Math.min(length - offset, PERIOD_BYTES - position);
      segments.add(HttpRequest.BodyPublishers.ofByteArray(bytes, position, count));
      offset += count;
    }
    return HttpRequest.BodyPublishers.concat(segments.toArray(HttpRequest.BodyPublisher[]::new));
  }

  boolean matchesContent(long start, byte[] block) {
    int offset = 0;
    while (offset < block.length) {
      int position = Math.floorMod(start + offset, PERIOD_BYTES);
      int count = Math.min(block.length - offset, PERIOD_BYTES - position);
      if (!Arrays.equals(bytes, position, position + count, block, offset, offset + count)) {
        return false;
      }
      offset += count;
    }
    return true;
  }
}
