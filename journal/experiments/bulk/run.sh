#!/usr/bin/env bash
# Usage, as root: run.sh BINARY udp|cubic|bbr FLOW_COUNT ROUND_TRIP_MS
# The source's link is 200 Mbit/s with a 200 ms buffer; each direction loses 5%.
set -eu
binary=$1 protocol=$2 flow_count=$3 round_trip=$4
source=bulk$$a receiver=bulk$$b directory=$(mktemp -d)
python3 "$(dirname "$0")/path.py" $source $receiver $((round_trip / 2)) 0.05 &
path_pid=$!
trap 'kill $path_pid; ip netns del $source; ip netns del $receiver; rm -r "$directory"' EXIT
sleep 1
host=1
for name in $source $receiver; do
  ip netns add "$name"
  ip link set "$name" netns "$name"
  ip -n "$name" address add "192.0.2.$((host++))/24" dev "$name"
  ip -n "$name" link set "$name" txqueuelen 5000 up
done
tc -n $source qdisc add dev $source root tbf rate 200mbit burst 32kb latency 200ms
mode=udp
if [ "$protocol" != udp ]; then
  mode=tcp
  ip -n $source route add 192.0.2.2 dev $source congctl "$protocol"
fi
"$binary" -mode authority -directory "$directory"
ip netns exec $source "$binary" -mode source -directory "$directory" -local 192.0.2.1:7000 &
sleep 0.3
echo "$protocol x$flow_count, $round_trip ms: $(ip netns exec $receiver "$binary" -mode $mode -flows "$flow_count" \
  -directory "$directory" -local 192.0.2.2:7000 -remote 192.0.2.1:7000)"
wait $!
