#!/bin/bash
# Restores beside a running cluster on its port, then takes the error's advice (another --port).
# CONTROL=1 restores to the free port from the start.
L=${LEASEMAP:?}; P=${PORT:-26000}; Q=$((P+200)); T=$(mktemp -d)
trap '"$L" down --dir $T/new >/dev/null 2>&1; "$L" down --dir $T/old >/dev/null 2>&1; rm -rf $T' EXIT
"$L" up --dir "$T"/old --port "$P" --timeout 15s >/dev/null || { echo "HARNESS: up failed"; exit 2; }
timeout 10 "$L" backup "$T"/b.tar --to 127.0.0.1:"$P" || { echo "HARNESS: backup failed"; exit 2; }
[ "$CONTROL" = 1 ] || timeout 10 "$L" restore "$T"/b.tar --dir "$T"/new --port "$P"
timeout 15 "$L" restore "$T"/b.tar --dir "$T"/new --port $Q && { echo "OK: restored"; exit 0; }
"$L" up --dir "$T"/new --port $Q --timeout "${WAIT:-15s}" && { echo "OK: up started the restored cluster"; exit 0; }
tail -n 4 "$T"/new/node-0/log
echo "BUG: neither restore nor up starts the cluster on the other port"; exit 1
