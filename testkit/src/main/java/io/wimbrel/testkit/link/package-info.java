/**
 * Emulates a machine's network link below the piece protocol. It sees only bytes, and so knows no
 * frames, priorities or cancellations.
 */
package io.wimbrel.testkit.link;
