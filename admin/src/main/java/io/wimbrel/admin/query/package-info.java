/** Answers operators' questions without scanning chunks, except fsck. Stateless and blocking. */
package io.wimbrel.admin.query;
