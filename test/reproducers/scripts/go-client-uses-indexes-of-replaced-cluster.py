#!/usr/bin/env python3
# A Go client's cluster is replaced by one with another ID. A mod_index that it read from the old one passes a condition
# at the new one, if another read of the client has received the one history_mismatch.
# --control changes the key within one cluster. Run it from a checkout.
from lib.cluster_change import run_scenario
from lib.namespace_cluster import enter_namespace
from lib.protocols import IS_CONTROL, report_result

enter_namespace()
failures = []
if (code := run_scenario(4, 4, keeps_cluster=IS_CONTROL)) == '""':
    failures.append("a condition on the old cluster's mod_index passed, and overwrote a value that the client never read")
report_result(failures, f"the condition gave {code}")
