#!/usr/bin/env bash
# fault-test.sh FLAG...: one run of the fault test, in networks of its own. CONTROL=1 injects no fault.
set -u
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
go build -C "$SRC" -o "$dir/faults" ./test/faults || exit 2
[[ ${CONTROL:-} != 1 ]] || set -- "$@" -faults calm
cd "$dir" || exit 2
./faults -leasemap "$LEASEMAP" -isolate -slack 6s -close-delay 3s "$@" >out 2>&1 && echo "OK: no rule was broken" && exit 0
cat out
grep '^BROKEN' out && echo "BUG: a rule was broken" && exit 1
exit 2
