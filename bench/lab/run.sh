#!/bin/sh
# The full-size runs, in the lab or in the simulator. Options after the first two are passed on.
#
#   bench/lab/run.sh busy lab --machines a:7000,b:7000,... --place N --dir /data/lab   (on each machine)
#   bench/lab/run.sh busy sim --districts MACHINES
#
# All but the runs with and without posts need a hundred machines of eight cores. For `faults`, cut the power
# of a tenth of them 10 s after orders begin to flow, and then run their command again.
set -eu
run=${1:?name a run} driver=${2:?say lab or sim}
shift 2

here=$(dirname "$0")
# The flow is even, since the busiest publisher of an uneven one sends several Gbit/s.
attacked='--flow even --no-twin --vouch all'
minute="$attacked --scenario $here/minute.toml --attack all:start=25s"
routed='--nodes 100 --rate 200 --seconds 30 --profile routed --vouch all'
[ "$driver" = sim ] && faults=continent-sim.toml || faults=continent.toml
case $run in
# The venue's limit is 2.5 times its flow, as the default is at 20,000 orders/s.
wide) options="--nodes 4000 --rate 1000 --max-rate 2500 $minute" ;;
busy) options="--nodes 512 --rate 20000 $minute" ;;
faults) options="--nodes 512 --rate 20000 $attacked --scenario $here/$faults --attack all:start=0s" ;;
posts) options="$routed --posts 60" ;;
no-posts) options=$routed ;;
*)
    echo "the runs are wide, busy, faults, posts and no-posts" >&2
    exit 2
    ;;
esac
# shellcheck disable=SC2086 # The options are to be split into words.
exec "${EVENCAST:-evencast}" "$driver" run $options "$@"
