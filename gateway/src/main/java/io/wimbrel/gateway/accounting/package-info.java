/** The access log and the billing of requests. Both are thread-safe, and run after a response. */
package io.wimbrel.gateway.accounting;
