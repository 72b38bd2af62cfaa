package io.wimbrel.health;

/** A chunk and its count of live pieces. */
public record ChunkHealth(int chunkIndex, int health) {}
