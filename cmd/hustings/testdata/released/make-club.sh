#!/bin/bash
# Makes clubN.tar.gz with the release that make.sh names for version N:
#
#	./make-club.sh 5 /path/to/a/build/of/b317e9f4
#
# The archive holds a stopped club of four members, with its anchor if it has one. The first member has voted, and the second
# has claimed a credential. Their wallets are there too. The keys in it protect nothing.
set -euo pipefail
version=$1 program=$(realpath "$2") archive=$(realpath "$(dirname "$0")")/club$1.tar.gz port=2140$1 work=$(mktemp -d)
hustings() { "$program" "$@" $( ((version < 5)) || echo --yes); }
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$work"' EXIT
vote() { hustings vote --manifest club/manifest.json --network club/network.json --dir "voter-$1" --yes --gap 0 --code "$(sed -n "$1p" codes.txt)" "${@:2}"; }

cd "$work" && mkdir state
hustings init
sed -i 's/^opens.*/opens = "2020-01-01 09:00 UTC"/; s/^closes =.*/closes = "2200-01-01 09:00 UTC"/; s/^closes_by_hand.*/closes_by_hand = true/
	s/^grace.*/grace = "1s"/; s/ Candidate/ Nominee/; /^statement/d; s/The wording of the motion/Meet in May/' election.toml
{ echo id,name,email; for n in 1 2 3 4; do echo "$n,Member $n,member$n@members.example"; done; } >members.csv
XDG_STATE_HOME=$work/state "$program" club election.toml members.csv --public "http://127.0.0.1:$port" --backup stick >said 2>&1 &
until grep -q 'Leave this running' said && (cd club && hustings status 2>&1 | grep -q 'Members may vote'); do kill -0 $! && sleep 0.2; done
grep -ohE '0000(-[0-9A-Z]{4}){7}' club/letters/* | sort -u >codes.txt
vote 1 --mark rules=against
vote 2 --claim-only
kill $! && wait
tar --owner 0 --group 0 --numeric-owner --sort name --exclude letters -czf "$archive" election.toml members.csv codes.txt club state voter-*
