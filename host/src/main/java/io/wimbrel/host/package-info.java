/** The host role: an untrusted piece server. Start and close a node from one thread. */
package io.wimbrel.host;
