package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.v1.Subscriber;

/**
 * A file that was saved.
 *
 * @param contentHash the MD5 of the content, in hexadecimal
 */
public record StoredFile(Subscriber subscriber, String key, long sizeBytes, String contentHash) {}
