/**
 * The stateless S3 gateway: process wiring and the HTTP server.
 *
 * <p>Each request runs on its own virtual thread and may block.
 */
package io.wimbrel.gateway;
