/**
 * Signature Version 4, and verification of request bodies.
 *
 * <p>The authenticator and directories are thread-safe; streams belong to one request's thread.
 */
package io.wimbrel.gateway.auth;
