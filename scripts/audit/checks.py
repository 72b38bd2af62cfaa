"""Runs the checks of single promises. Each takes the cluster and the workload, and runs after the clients stop."""

import cluster_checks
import s3_checks
from assertions import PromiseViolation
from workload import REQUEST_ERRORS

CHECKS = [
    s3_checks.preserve_keys,
    s3_checks.reject_wrong_checksums,
    s3_checks.enforce_credentials,
    s3_checks.enforce_limits,
    s3_checks.assemble_parts,
    s3_checks.paginate_listings,
    s3_checks.finish_deleted_download,
    s3_checks.isolate_stalled_subscriber,
    cluster_checks.encrypt_stored_data,
    cluster_checks.upload_to_few_hosts,
    cluster_checks.predict_outage,
    cluster_checks.repair_open_upload,
    cluster_checks.limit_repair_traffic,
    cluster_checks.quarantine_corrupt_host,
    cluster_checks.restore_backup,
]


def run_checks(cluster, workload):
    for check in CHECKS:
        try:
            check(cluster, workload)
            print(f"{check.__name__}: done", flush=True)
        except (PromiseViolation, *REQUEST_ERRORS) as error:
            workload.violations.append(f"{check.__name__}: {error}")
