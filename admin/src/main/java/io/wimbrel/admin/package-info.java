/** Starts roles and serves the admin API. All types are thread-safe. */
package io.wimbrel.admin;
