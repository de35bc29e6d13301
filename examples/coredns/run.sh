#!/bin/sh
# Runs CoreDNS with its records in the local replica.
export DNS_PORT="${DNS_PORT:-1053}" REPLICA_ETCD="${REPLICA_ETCD:-127.0.0.1:7117}"
exec coredns -conf "$(dirname "$0")/Corefile"
