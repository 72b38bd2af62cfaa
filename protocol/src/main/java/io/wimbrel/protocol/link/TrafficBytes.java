package io.wimbrel.protocol.link;

/** The payload bytes of one traffic class that a host has moved since its start. */
public record TrafficBytes(TrafficClass trafficClass, long sentBytes, long receivedBytes) {}
