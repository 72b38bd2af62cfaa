/**
 * Decides which connections stay open, and which requests and writes start. Work that exceeds a
 * limit waits in a {@link io.wimbrel.gateway.admission.FairQueue}.
 *
 * <p>Classes are thread-safe unless they state otherwise.
 */
package io.wimbrel.gateway.admission;
