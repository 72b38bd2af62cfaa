package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.v1.Subscriber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.random.RandomGenerator;

/** The keys of a scenario's traffic, and their popularity ranks. */
final class KeySpace {
  private final List<TrackedKey> allKeys = new ArrayList<>();
  private final List<TrackedKey> keysByRank;
  private final Distribution keyRanks;
  private final LinkedHashSet<Integer> deletedRanks = new LinkedHashSet<>();

  KeySpace(Scenario scenario, List<Subscriber> subscribers, List<StoredFile> files) {
    files.forEach(file -> allKeys.add(new TrackedKey(file)));
    if (files.isEmpty()) {
      createKey(subscribers.getFirst());
    }
    Collections.shuffle(allKeys, scenario.createRandom("key ranks"));
    keysByRank = new ArrayList<>(allKeys);
    keyRanks = Distribution.createZipf(keysByRank.size(), scenario.traffic().keyZipf());
  }

  synchronized TrackedKey drawKey(RandomGenerator random, boolean deleting) {
    int rank = keyRanks.drawIndex(random);
    if (deleting) {
      deletedRanks.add(rank);
    }
    return keysByRank.get(rank);
  }

  synchronized TrackedKey createKey(Subscriber subscriber) {
    allKeys.add(
        new TrackedKey(
            new StoredFile(subscriber, "uploads/file-" + allKeys.size(), 0, TrackedKey.ABSENT)));
    return allKeys.getLast();
  }

  /** Prefers the rank of a deleted key, so that the busiest keys do not all stay absent. */
  synchronized void assignRank(TrackedKey key, RandomGenerator random) {
    keysByRank.set(
        deletedRanks.isEmpty() ? random.nextInt(keysByRank.size()) : deletedRanks.removeFirst(),
        key);
  }

  /** Returns every modified key, and random others of up to maxBytes in total. */
  synchronized List<TrackedKey> selectReadBackKeys(long maxBytes) {
    var keys = new ArrayList<TrackedKey>();
    long remainingBytes = maxBytes;
    for (TrackedKey key : allKeys) {
      if (key.modified || key.sizeBytes <= remainingBytes) {
        keys.add(key);
        remainingBytes -= key.modified ? 0 : key.sizeBytes;
      }
    }
    return keys;
  }

  synchronized int getKeyCount() {
    return allKeys.size();
  }
}
