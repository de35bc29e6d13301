#!/usr/bin/env bash
# Publishes the checked-out commit's rule set in stages. The version's tag is the commit, and its message the subject.
# Usage: publish.sh PREFIX FILE STAGES CHECK_COMMAND
set -euo pipefail

# A subject is the commit's whole first paragraph, and a message has at most 4 KiB.
subject=$(git log -1 --format=%s)
# With exec, the signal of a canceled job reaches epilog, which then withdraws the version.
exec epilog apply --prefix "$1" "$2" --stages "$3" --check "$4" --wait \
  --tag "git-$(git rev-parse --short=12 HEAD)" --message="${subject:0:1000}" </dev/null
