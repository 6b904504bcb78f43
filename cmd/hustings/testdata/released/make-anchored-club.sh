#!/bin/bash
# Makes club6anchored.tar.gz and club6paused.tar.gz with release 6, the last that kept an anchor:
#
#	./make-anchored-club.sh /path/to/a/build/of/6a4adab5
#
# Each holds a stopped club of four members that takes paper, its backup, its anchor and the members' wallets. The keys protect nothing.
# The first member has voted, and the second has claimed a credential. The third voted after the copy in 'older' was made.
# In the second archive the club has gone on from that copy, so the third ballot is lost, and the club is paused.
set -euo pipefail
program=$(realpath "$1") here=$(realpath "$(dirname "$0")") work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$work"' EXIT
hustings() { "$program" "$@" --yes; }
vote() { hustings vote --manifest club/manifest.json --network club/network.json --dir "voter-$1" --gap 0 --code "$(sed -n "$1p" codes.txt)" "${@:2}"; }
start() {
	"$program" club election.toml members.csv --public "http://127.0.0.1:$port" --backup stick "${@:2}" >said 2>&1 &
	until grep -q "$1" said; do kill -0 $! && sleep 0.2; done
}
start_voting() {
	start 'Leave this running'
	until (cd club && hustings status 2>&1 | grep -q 'Members may vote'); do sleep 0.2; done
}
stop() { kill $! && wait; }

for kind in anchored paused; do
	mkdir "$work/$kind" && cd "$work/$kind"
	export XDG_STATE_HOME=$PWD/state
	port=$([[ $kind == anchored ]] && echo 21426 || echo 21436)
	hustings init
	sed -i 's/^opens.*/opens = "2020-01-01 09:00 UTC"/; s/^closes =.*/closes = "2200-01-01 09:00 UTC"/; s/^closes_by_hand.*/closes_by_hand = true/
		s/^grace.*/grace = "1s"/; s/ Candidate/ Nominee/; /^statement/d; s/The wording of the motion/Meet in May/' election.toml
	printf '\n[paper]\nreturn_address = "1 Quay Street"\n' >>election.toml
	{ echo id,name,email; for n in 1 2 3 4; do echo "$n,Member $n,member$n@members.example"; done; } >members.csv
	start_voting
	for n in 1 2 3 4; do
		(cd club && hustings roll export --member $n --out "../merge$n" --keys keys/registrar)
		grep -ohE '0000(-[0-9A-Z]{4}){7}' "merge$n"/* | head -1 >>codes.txt
	done
	vote 1 --mark rules=against
	vote 2 --claim-only
	stop
	cp -a club older
	start_voting
	vote 3 --mark rules=for
	stop
	if [[ $kind == paused ]]; then
		rm -r club && mv older club
		start 'accept-risk' || true
		wait || true
		start 'The club is paused' --accept-risk "$(grep -oP -- '--accept-risk \K\d+-\w+' said)"
		stop
	fi
	tar --owner 0 --group 0 --numeric-owner --sort name --exclude letters --exclude 'merge?' --exclude said --exclude log.jsonl -cf - -- * |
		gzip -9 >"$here/club6$kind.tar.gz"
done
