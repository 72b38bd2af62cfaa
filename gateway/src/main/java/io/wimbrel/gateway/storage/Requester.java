package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.ClientConnection;

/**
 * The subscriber that a request's memory is charged to, and the client that may be holding it.
 *
 * @param download whether the request is a GetObject, whose progress depends on no write
 */
public record Requester(Bucket bucket, ClientConnection connection, boolean download) {}
