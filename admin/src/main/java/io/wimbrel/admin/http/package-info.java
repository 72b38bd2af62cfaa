/** The admin API and the dashboard. Each request runs on its own virtual thread. */
package io.wimbrel.admin.http;
