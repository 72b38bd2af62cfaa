package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.GetFileResponse;
import org.jspecify.annotations.Nullable;

/** A range of a stored object, and the algorithm of the checksum to store with its copy. */
public record CopySource(
    Bucket bucket,
    GetFileResponse file,
    ByteRange range,
    @Nullable ChecksumAlgorithm checksumAlgorithm) {}
