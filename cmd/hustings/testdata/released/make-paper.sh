#!/bin/bash
# Makes paper5.tar.gz with release 5.0.0:
#
#	./make-paper.sh /path/to/a/build/of/b317e9f4
#
# The archive holds a poll with two registrars. Members 1 to 4 have an envelope at the first one's desk, and member 1 has also voted online, for Ada.
#	closed/  killed after the close. Two clerks have tried the page for keying, and agreed on a paper 1.
#	keyed/   without that paper, but marked, keyed and attested. The papers say Bo, Bo and Cy, and one person has keyed the
#	         last under two spellings of her name. Member 5's envelope came after the attestations.
# The keys in it protect nothing.
set -euo pipefail
program=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/paper5.tar.gz work=$(mktemp -d)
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
sign_in() { send sign-in "credential=$(registrar 1 roll desk add "$1")"; }
cell() { # Takes a registrar, a member and a column.
	python3 -c 'import csv, sys; print(*[row[sys.argv[3]] for row in csv.DictReader(open(sys.argv[1], encoding="utf-8-sig")) if row["id"] == sys.argv[2]])' \
		"$work/codes$1"/*.csv "member$2" "$3"
}
record() { send envelopes "code=$(cell 1 "$1" return_code)&code=$(cell 2 "$1" return_code)"; }
key() { send papers "number=$1&m0.$2=1"; }

mkdir -p "$work/closed/cards" && cd "$work/closed"
port=21300
for party in officer-1 registrar-{1,2} "${nodes[@]}"; do
	addresses=()
	[[ $party != intake-1 ]] || port=21398
	[[ $party != [bi]* ]] || addresses+=(--public "http://127.0.0.1:$((port++))")
	[[ $party != [bm]* ]] || addresses+=(--peer "127.0.0.1:$((port++))")
	hustings keys create --role "${party%-*}" --name "$party" --keys "$party/keys" --card "cards/$party.card" "${addresses[@]}" >/dev/null
done
cat >election.toml <<END
version = 5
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
for n in 1 2; do registrar $n roll export --out "$work/codes$n"; done
await 'Members may vote'
open_desk
sign_in Ann
for member in 1 2 3 4; do record $member; done
hustings vote --manifest manifest.json --network network.json --dir "$work/voter" --gap 0 --mark board=1 --code "$(cell 1 1 code)" --code "$(cell 2 1 code)"
hustings officer stop --keys officer-1/keys
await 'stay sealed'
crash
cp -r "$work/closed" "$work/keyed"

start
await 'stay sealed'
open_desk
for clerk in Ann Bob; do sign_in $clerk && key 1 1; done
crash

cd "$work/keyed"
start
await 'stay sealed'
open_desk
registrar 1 paper mark --out envelopes.csv
registrar 2 paper mark envelopes.csv --out checked.csv
for clerk in Bob Ann; do sign_in $clerk && key 1 2 && key 2 2; done
for clerk in Ann ann; do sign_in $clerk && key 3 3; done
registrar 1 paper keyed --out papers.csv
for n in 1 2; do hustings paper attest papers.csv --keys registrar-$n/keys; done
record 5
crash

cd "$work"
cp closed/board-1/data/page.html page.html
for copy in */board-*/data/page.html; do ln -f page.html "$copy"; done # The archive then holds it once.
tar --owner 0 --group 0 --numeric-owner --sort name -czf "$archive" closed keyed
