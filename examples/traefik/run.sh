#!/bin/sh
# Runs Traefik with its routes in the local replica. By default Traefik would apply
# at most one change every 2 s.
exec traefik \
  --entrypoints.web.address="${LISTEN_ADDRESS:-127.0.0.1:8080}" \
  --providers.etcd.endpoints="${REPLICA_ETCD:-127.0.0.1:7117}" \
  --providers.providersthrottleduration=10ms \
  --global.checknewversion=false --global.sendanonymoususage=false
