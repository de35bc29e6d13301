#!/usr/bin/env python3
# A Go client's watch has a backlog when its cluster is replaced. A Get fails once with history_mismatch, and the next one
# works. Then the watch yields its buffered events, and every later read fails with index_not_reached.
# --control has no watch. Run it from a checkout, whose client it builds.
from lib.cluster_change import run_scenario
from lib.namespace_cluster import enter_namespace
from lib.protocols import IS_CONTROL, report_result

enter_namespace()
codes = run_scenario("no-watch" if IS_CONTROL else "watch", old_key_count=30, new_key_count=4)
message = f"the error codes of five reads at the new cluster are {codes}"
report_result([message] if "index_not_reached" in codes else [], message)
