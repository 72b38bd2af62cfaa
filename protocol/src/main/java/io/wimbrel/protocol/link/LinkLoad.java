package io.wimbrel.protocol.link;

/**
 * What a new transfer would meet in one direction of a link.
 *
 * @param backlogBytes the bytes of other transfers that the link would carry before it ends
 * @param bytesPerSecond the link's recent rate while busy; 0 if unknown
 * @param disk what a read would meet before a host's outbound link
 */
public record LinkLoad(long backlogBytes, long bytesPerSecond, DiskLoad disk) {
  public static final LinkLoad UNKNOWN = new LinkLoad(0, 0);

  public LinkLoad(long backlogBytes, long bytesPerSecond) {
    this(backlogBytes, bytesPerSecond, DiskLoad.UNKNOWN);
  }
}
