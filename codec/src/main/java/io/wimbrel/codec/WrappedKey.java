package io.wimbrel.codec;

/** The key of one product-matrix chunk, encrypted by the master key with masterKeyVersion. */
@SuppressWarnings("ArrayRecordComponent")
public record WrappedKey(byte[] bytes, int masterKeyVersion) {}
