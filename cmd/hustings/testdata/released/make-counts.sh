#!/bin/bash
# Makes counts5.tar.gz with release 5.0.0:
#
#	./make-counts.sh /path/to/a/build/of/b317e9f4
#
# The archive holds a club's record, and in record.json that release's report on it. Every contest but the last
# has another result under the rules of version 6, though each "limit" contest only by an even chance.
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/counts5.tar.gz work=$(mktemp -d) url=http://localhost:21390
trap 'kill $club; wait; rm -r "$work"' EXIT
cd "$work" && mkdir backup marks
export XDG_STATE_HOME=$work/state XDG_CONFIG_HOME=$work/config
cat >election.toml <<END
version = 5
title = "Counts"
language = "en"
opens = "2020-01-01 09:00 UTC"
closes = "2200-01-01 09:00 UTC"
closes_by_hand = true
grace = "1s"
mixer_deadline = "15m"
max_members = 1000
END

# contest ID RULE SEATS NAMES SETTINGS COPIES:MARKS... A name that ends in + has the tag "Staff".
contest() {
	printf '[[contest]]\nid = "%s"\ntitle = "%s"\nrule = "%s"\nseats = %s\n%b\n' "$1" "$1" "$2" "$3" "$5"
	for name in $4; do
		printf '[[contest.candidate]]\nname = "%s"\n' "${name%+}"
		[[ $name != *+ ]] || echo 'tags = ["Staff"]'
	done
	member=0
	for pile in "${@:6}"; do
		for _ in $(seq "${pile%:*}"); do echo "--mark $1=${pile#*:}" >>marks/$((++member)); done
	done
} >>election.toml
contest surplus ers97 2 'Ann Bob Cy Di Ed' '' 10:1,2,3 13:2,5 4:2,5,3 8:3,2,1 3:5 1:4,3
for rule in scottish-stv ers97; do contest final-$rule $rule 1 'Ann Bob Cy' 'declare_ties = true' 4:1 5:2 2:3,1 1:3,2; done
contest drawn meek 2 'Ann Bob Cy Di' 'declare_ties = true' 7:1 5:2,3 5:3,4 5:4,2
contest held scottish-stv 5 'Ann Bob Cy' 'declare_ties = true\nreopen = true' 2:1 8:2 8:3 2:4
contest unranked scottish-stv 2 'Ann Bob' 'reopen = true' 9:1
contest short approval 3 'Ann Bob Cy Di' 'least_marks = 3\nreopen = true' 6:1,2,3 4:1,2,4 3:4,5
for n in 1 2 3 4; do contest limit-$n scottish-stv 2 'Ann+ Bob Cy Di+ Ed+' '[[contest.limit]]\ntag = "Staff"\nmost = 1' 5:1 4:2 4:3; done
contest vacancy scottish-stv 3 'Ann Bob' 'reopen = true' 8:1,3 12:3

{ echo id,Name,Email; for n in $(seq 39); do echo "$n,Member $n,member$n@club$n.example"; done; } >members.csv
"$program" club election.toml members.csv --public $url --listen 127.0.0.1:21390 --backup backup --yes >log 2>&1 </dev/null &
club=$!
until compgen -G 'club/letters/*' >/dev/null && (cd club && "$program" roll export --again --keys keys/registrar --out ../codes); do kill -0 $club && sleep 1 || exit; done
python3 -c 'import csv, sys; [print(r["code"]) for r in csv.DictReader(sys.stdin)]' < <(sed '1s/^\xef\xbb\xbf//' codes/*.csv) >codes.txt
for n in $(seq 39); do
	xargs -a marks/$n "$program" vote --manifest club/manifest.json --board $url --code "$(sed -n "${n}p" codes.txt)" --dir voter-$n --gap 0s --yes >/dev/null
done
(cd club && "$program" officer stop --keys keys/officer --yes)
"$program" verify $url --follow >/dev/null
"$program" export $url record
"$program" verify record --json >record.json
tar -czf "$archive" record record.json
