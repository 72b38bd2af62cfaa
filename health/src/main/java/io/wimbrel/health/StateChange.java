package io.wimbrel.health;

/** What a host event does to the state byte of every chunk in a posting list. */
record StateChange(int healthDelta, int keptBits, int addedBits) {
  static final StateChange LOSE_PIECE = new StateChange(-1, 0xFF, 0);
  static final StateChange GAIN_PIECE = new StateChange(1, 0xFF, 0);
  static final StateChange SET_DRAINING = new StateChange(0, 0xFF, ChunkStates.DRAINING);
  static final StateChange CLEAR_DRAINING = new StateChange(0, 0xFF & ~ChunkStates.DRAINING, 0);

  int computeState(int state) {
    return ((state + healthDelta) & keptBits) | addedBits;
  }
}
