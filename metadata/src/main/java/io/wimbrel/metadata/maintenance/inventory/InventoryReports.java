package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.protocol.v1.InventoryReport;

/** Combines the reports of hosts or shards. */
public final class InventoryReports {
  private InventoryReports() {}

  public static InventoryReport addReports(InventoryReport first, InventoryReport second) {
    var sum = first.toBuilder();
    second
        .getAllFields()
        .forEach(
            (field, value) -> sum.setField(field, (Long) first.getField(field) + (Long) value));
    return sum.build();
  }
}
