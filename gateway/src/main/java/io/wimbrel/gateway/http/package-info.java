/**
 * S3's HTTP conventions: addressing, errors, ranges, preconditions and XML.
 *
 * <p>Mutable instances belong to one request's thread.
 */
package io.wimbrel.gateway.http;
