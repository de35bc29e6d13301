#!/usr/bin/env bash
# Usage, from the repository root: build.sh VARIANT OUTPUT
# Builds the benchmarks of internal/sim/overlay with one change to gossip.
set -euo pipefail
output=$(realpath -m "$2")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp -r go.mod go.sum internal "$work_directory"
cd "$work_directory/internal/gossip"

replace_text() { # file, old, new
	local content
	content=$(<"$1")
	[[ $content == *"$2"* ]] || { echo "$1 does not contain: $2" >&2; exit 1; }
	printf '%s\n' "${content/"$2"/"$3"}" >"$1"
}

case $1 in
one-parent) # One parent pushes all shards and parity; four children each.
	replace_text coding.go 'stripeCount = 5' 'stripeCount = 1'
	replace_text coding.go '/(stripeCount-1)' '/4'
	replace_text cost.go 'stripeCount-1)-1]' '1)-1]'
	replace_text children.go 'maxReplicaStripes = 18' 'maxReplicaStripes = 4'
	;;
random-push) # Each node pushes each new block, with pull parity, to three random peers.
	replace_text core.go 'if config.Logger == nil {' 'config.DisablePush = true; if config.Logger == nil {'
	replace_text receive.go 'c.now > from.solicitedUntil || ' ''
	replace_text receive.go 'c.enqueuePush(accepted)' 'for range 3 { c.enqueueResponse(&neighbor{address: c.sampleAnyPeer().Address}, accepted, pull{loss: c.inbound.getLossRate()}) }'
	replace_text receive.go 'accepted.Position(), c.inbound.getRepairDelay())' 'accepted.Position(), claimDelay)'
	replace_text probe.go 'delay = 0' 'delay = claimDelay'
	replace_text neighbor.go 'neighborExpiry = 30' 'neighborExpiry = 3'
	;;
fixed-parity) replace_text coding.go 's.loss.countParity(' 'lossRate(0).countParity(' ;;
no-entry-parity) replace_text coding.go '= 2e-6' '= 2e-4' ;;
no-hedging) replace_text repair.go 'maxHedgedBytes = 16 << 10' 'maxHedgedBytes = 0' ;;
no-eviction) replace_text children.go 'child.rank > requester.rank' 'false' ;;
no-replacement) replace_text parents.go '= 5 * time.Millisecond' '= 900 * time.Millisecond' ;;
no-starvation-report) replace_text core.go 'c.tickLateness-lagTimeout/tickLatenessWindow' '0' ;;
half-size-shards)
	replace_text coding.go '= 1168' '= 584'
	replace_text coding.go '= 2e-4' '= 4e-6'
	;;
*) echo "unknown variant $1" >&2; exit 1 ;;
esac
go test -c -o "$output" ../sim/overlay
