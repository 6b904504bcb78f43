#!/bin/bash
# Makes registrars6.tar.gz with release 6.0.0:
#
#	./make-registrars.sh /path/to/a/build/of/6a4adab5
#
# The archive holds a poll with paper and two registrars, who have exported every code to codes1/ and codes2/.
# The first has envelopes from members 1 to 4 at its desk. It has cancelled member 2's paper and corrected member 5's address.
# Its clerk Ann has the password in ann.txt, and Bob, who had that in bob.txt, was removed. Its old-roll/ is from before the fourth envelope.
# The second has cancelled member 3's paper, and then gone back to a copy from before that, which it has accepted and not confirmed.
#	open/    killed while the poll is open.
#	closed/  killed after the close.
# The keys in it protect nothing.
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/registrars6.tar.gz work=$(mktemp -d)
hustings() { "$program" "$@" --yes; }
registrar() { hustings "${@:2}" --keys "registrar-$1/keys" --data "registrar-$1/roll"; }
pids=()
crash() { { kill -9 "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true; pids=(); }
trap 'crash; rm -r "$work"' EXIT
nodes=(mixer-{1,2,3} board-{1,2,3} issuer-{1,2,3} intake-1) desk=127.0.0.1:21399
start() {
	for node in "${nodes[@]}"; do
		"$program" "${node%-*}" --keys "$node/keys" $([[ $node == i* ]] || echo --data "$node/data") 2>>"$work/log" &
		pids+=($!)
	done
}
await() { until hustings status 2>&1 | grep "$1" >/dev/null; do sleep 0.2; done; }
open_desk() {
	"$program" roll desk --listen $desk --keys registrar-1/keys --data registrar-1/roll 2>>"$work/log" &
	pids+=($!)
	until curl -so /dev/null --noproxy '*' $desk; do sleep 0.2; done
}
send() { curl -fsSo /dev/null --noproxy '*' -b "$work/cookies" -c "$work/cookies" "$desk/$1" -d "$2"; }
cell() { # Takes a registrar, a member and a column.
	python3 -c 'import csv, sys; print(*[row[sys.argv[3]] for row in csv.DictReader(open(sys.argv[1], encoding="utf-8-sig")) if row["id"] == sys.argv[2]])' \
		"codes$1"/*.csv "member$2" "$3"
}
record() { send envelopes "code=$(cell 1 "$1" return_code)&code=$(cell 2 "$1" return_code)"; }

mkdir -p "$work/open/cards" && cd "$work/open"
port=21300
for party in officer-1 registrar-{1,2} "${nodes[@]}"; do
	addresses=()
	[[ $party != intake-1 ]] || port=21398
	[[ $party != [bi]* ]] || addresses+=(--public "http://127.0.0.1:$((port++))")
	[[ $party != [bm]* ]] || addresses+=(--peer "127.0.0.1:$((port++))")
	hustings keys create --role "${party%-*}" --name "$party" --keys "$party/keys" --card "cards/$party.card" "${addresses[@]}" >/dev/null
done
cat >election.toml <<END
version = 6
title = "Harbour Society"
opens = "2020-01-01 09:00 UTC"
closes = "2200-01-01 09:00 UTC"
closes_by_hand = true
grace = "1s"
max_members = 10
no_custodians = true

[paper]
return_address = "1 Quay Street"

[[contest]]
id = "board"
rule = "approval"
title = "Board"
seats = 1
candidate = [{ name = "Ada" }, { name = "Bo" }, { name = "Cy" }]
END
hustings officer manifest --keys officer-1/keys
start
hustings officer start --keys officer-1/keys
echo 'correct horse battery staple' >passphrase
for mixer in mixer-{1,2,3}; do
	hustings keys backup --keys $mixer/keys --passphrase-file passphrase $mixer/key.backup
	hustings mixer show-backup --keys $mixer/keys --passphrase-file passphrase --backup $mixer/key.backup
done
{ echo id,name,address; for n in 1 2 3 4 5 6; do echo "member$n,Member $n,$n Quay Street"; done; } >members.csv
registrar 1 roll import members.csv
registrar 1 roll publish
registrar 1 roll slots --out "$work/slots"
registrar 2 roll import members.csv --slots "$work/slots"
registrar 2 roll publish
hustings officer open --keys officer-1/keys
for n in 1 2; do registrar $n roll export --out "codes$n"; done
await 'Members may vote'
registrar 1 roll desk add Ann >ann.txt
registrar 1 roll desk add Bob >bob.txt
registrar 1 roll desk remove Bob
open_desk
send sign-in "credential=$(cat ann.txt)"
for member in 1 2 3; do record $member; done
cp -r registrar-1/roll registrar-1/old-roll
record 4
registrar 1 roll reissue member2 --cancel-paper
printf 'id,address\nmember5,5 New Road\n' >"$work/fix.csv"
registrar 1 roll correct "$work/fix.csv" --replace 1

cp -r registrar-2/roll "$work/copy"
registrar 2 roll reissue member3 --cancel-paper
rm -r registrar-2/roll && mv "$work/copy" registrar-2/roll
registrar 2 roll accept-copy
crash

cp -r "$work/open" "$work/closed" && cd "$work/closed"
start
await 'Members may vote'
hustings officer stop --keys officer-1/keys
await 'stay sealed'
crash

cd "$work"
for file in open/board-1/data/{page.html,file/*}; do # The archive then holds each once.
	for copy in */board-*/data/"${file#open/board-1/data/}"; do [[ ! -f $copy || $copy == "$file" ]] || ln -f "$file" "$copy"; done
done
tar --owner 0 --group 0 --numeric-owner --sort name -czf "$archive" open closed
