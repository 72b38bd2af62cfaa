"""The checks of single promises. Each takes the cluster and the workload, and runs after the clients stop."""

import account_checks
import cluster_checks
import piece_checks
import report_checks
import s3_checks

CHECKS = {
    check.__name__: check
    for check in (
        # The first check requires that only one bucket has files, and that no key ends with a slash.
        report_checks.report_loss,
        s3_checks.preserve_keys,
        s3_checks.reject_wrong_checksums,
        s3_checks.enforce_credentials,
        s3_checks.enforce_limits,
        s3_checks.assemble_parts,
        s3_checks.paginate_listings,
        s3_checks.finish_deleted_download,
        s3_checks.isolate_stalled_subscriber,
        account_checks.confine_append_key,
        account_checks.overtake_with_append_key,
        account_checks.confine_restricted_key,
        account_checks.recreate_bucket,
        account_checks.refuse_subscriber_deletion,
        account_checks.enforce_quota,
        account_checks.bill_once,
        cluster_checks.encrypt_stored_data,
        cluster_checks.upload_to_few_hosts,
        cluster_checks.predict_outage,
        cluster_checks.repair_open_upload,
        cluster_checks.repair_old_version,
        cluster_checks.limit_repair_traffic,
        piece_checks.complete_chunk,
        piece_checks.count_returned_pieces,
        piece_checks.spread_relabelled_hosts,
        piece_checks.damage_host_index,
        report_checks.record_incident,
        cluster_checks.quarantine_corrupt_host,
        cluster_checks.restore_versions,
        cluster_checks.restore_backup,
        cluster_checks.recover_lost_majority,
        report_checks.report_total_outage,
        report_checks.distrust_returning_hosts,
    )
}
