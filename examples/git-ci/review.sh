#!/usr/bin/env bash
# Prints what merging would change in the fleet, as Markdown, and fails if the file is invalid or a guard would refuse it.
# Usage: review.sh PREFIX FILE
set -euo pipefail

exit_code=0
changes=$(epilog diff --prefix "$1" "$2" --unified 2>&1) || exit_code=$?
# Indentation makes a code block that no value can end, as one with backticks would end a fenced block.
printf '### Changes to %s\n\n    %s\n' "$1" "${changes//$'\n'/$'\n    '}"
exit "$exit_code"
