#!/bin/sh
# Rehearses an upgrade in the middle of a poll:
#
#	rehearse-upgrade.sh OLD NEW DIR
#
# The program OLD opens a poll on the standard cluster. While members vote, each node in turn is
# killed and started again as the program NEW. This is done twice, with the voters, the live checker
# and the history check of OLD and then of NEW. Both programs must then accept each record.
# ORDER may list other nodes to upgrade, RATE other voters a second, and FIRST_PORT another port.
set -eu
old=$(realpath "$1") new=$(realpath "$2")
mkdir "$3" && cd "$3"

at=10 faults=
for node in ${ORDER:-mixer:1 mixer:2 mixer:3 mixer:4 mixer:5 mixer:6 mixer:7 board:1 board:2 board:3 board:4 board:5 \
	issuer:1 issuer:2 issuer:3 issuer:4 issuer:5 intake:1 intake:2 intake:3}; do
	faults="$faults${faults:+,} {\"at\": \"voting+${at}s\", \"do\": \"kill\", \"node\": \"$node\", \"for_seconds\": 1}"
	at=$((at + 5))
done
cat >workload.json <<END
{"name": "upgrade", "seed": 1, "members": 100000, "arrivals": [{"seconds": $((at + 10)), "per_second": ${RATE:-300}}],
 "contests": [{"id": "board", "rule": "scottish-stv", "seats": 9, "candidates": 24, "mean_marks": 6}, {"id": "rules", "rule": "motion"}],
 "behaviour": {"retry_same": 0.05, "second_ballot": 0.02, "second_credential": 0.02, "abandon": 0.01, "ineligible": 0.01, "forged_credential": 0.01},
 "faults": [$faults]}
END
cat >hosts.txt <<END
127.0.0.1 voters checker
localhost board board board board board issuer issuer issuer issuer issuer intake intake intake mixer mixer mixer mixer mixer mixer mixer
END

# The servers' half of a rehearsal restarts a node from its own program's path, so that file is replaced.
rehearse() {
	mkdir "$1" && cp "$old" "$1/hustings" && cp "$new" "$1/next"
	"$old" rehearse prepare workload.json --hosts hosts.txt --plan "$1/plan" --first-port "${FIRST_PORT:-7000}"
	"$1/hustings" rehearse play "$1/plan" localhost --dir "$1/servers" &
	servers=$!
	trap 'kill $servers' EXIT
	until grep -qs started "$1/servers/nodes/mixer-7/log"; do kill -0 $servers; sleep 1; done
	mv "$1/next" "$1/hustings"
	"$2" rehearse play "$1/plan" 127.0.0.1 --dir "$1/voters" --record --report "$1/report.json"
	trap - EXIT
	wait $servers
	for program in "$old" "$new"; do "$program" verify "$1/voters/record" >/dev/null; done
}
rehearse old-voters "$old"
rehearse new-voters "$new"
