/**
 * Routing and the S3 operations.
 *
 * <p>Handlers are thread-safe, keep no state between requests, and block the request's thread.
 */
package io.wimbrel.gateway.api;
