package io.wimbrel.testkit.checker;

/** The name of a file in the cluster. */
record ObjectKey(int subscriberId, String key) {
  @Override
  public String toString() {
    return "key '" + key + "' of subscriber " + subscriberId;
  }
}
