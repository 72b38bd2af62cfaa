/**
 * What all maintenance jobs of a node share: the hosts, the piece verifier, and the limits of
 * concurrent requests. Thread-safe, unless a class says otherwise.
 */
package io.wimbrel.metadata.maintenance.context;
