package io.wimbrel.health;

/** The true health of a directory or file; index is a directory index or a file index. */
public record NodeHealth(boolean directory, int index, int health) {}
