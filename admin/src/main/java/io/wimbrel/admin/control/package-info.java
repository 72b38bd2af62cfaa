/** Operator commands that change hosts, subscribers and settings. Stateless and blocking. */
package io.wimbrel.admin.control;
