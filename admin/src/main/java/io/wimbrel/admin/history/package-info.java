/** Records incidents, health samples and traffic in the cluster group. Confined to one thread. */
package io.wimbrel.admin.history;
