package io.wimbrel.health;

/** What a host event does to the state byte of every chunk in a posting list. */
record StateChange(int healthDelta, int keptBits, int addedBits) {
  static final StateChange LOSE_PIECE = new StateChange(-1, 0xFF, 0);
  static final StateChange GAIN_PIECE = new StateChange(1, 0xFF, 0);
  static final StateChange SET_MOVING = new StateChange(0, 0xFF, ChunkStates.MOVING);
  static final StateChange CLEAR_MOVING = new StateChange(0, 0xFF & ~ChunkStates.MOVING, 0);

  int computeState(int state) {
    return ((state + healthDelta) & keptBits) | addedBits;
  }
}
