#!/bin/bash
# Makes pairs.tar.gz with the last release whose mixers proved in pairs:
#
#	./make-pairs.sh /folder/with/the/programs/of/b7a05b1
#
# Its folder mixing/ is a poll of version 3 that was killed in the middle of a pair. Mixer 1 has proved alone, and mixers 2
# and 3 as a pair. Mixer 4 has logged its half of a pair, and mixer 5 has not. No replica has either middle list.
# The keys in it protect nothing.
set -euo pipefail
PATH=$(realpath "$1"):$PATH archive=$(realpath "$(dirname "$0")")/pairs.tar.gz work=$(mktemp -d) pids=()
crash() { { kill -9 "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true; pids=(); }
trap 'crash; rm -r "$work"' EXIT
servers=(mixer-{1,2,3} board-{1,2,3} issuer-{1,2,3} intake-1 mixer-4) port=21300

mkdir -p "$work/mixing/cards" && cd "$work/mixing"
for party in officer-1 registrar-1 "${servers[@]}" mixer-5; do
	addresses=()
	[[ $party != [bi]* ]] || addresses+=(--public "http://127.0.0.1:$((port++))")
	[[ $party != [bm]* ]] || addresses+=(--peer "127.0.0.1:$((port++))")
	hustings keys create --role "${party%-*}" --name "$party" --keys "$party/keys" --card "cards/$party.card" "${addresses[@]}" >/dev/null
done
hustings init
sed -i 's/^opens.*/opens = "2020-01-01 09:00 UTC"/; s/^closes =.*/closes = "2200-01-01 09:00 UTC"/; s/^closes_by_hand.*/closes_by_hand = true/
	s/^grace.*/grace = "1s"/; s/^mixer_deadline.*/mixer_deadline = "1h"/
	s/First Candidate/Ada/; s/Second Candidate/Bo/; s/Third Candidate/Cy/; /^statement/d; s/The wording of the motion/Meet in May/' election.toml
hustings officer manifest --keys officer-1/keys
for node in "${servers[@]}"; do
	hustings "${node%-*}" --keys "$node/keys" $([[ $node == i* ]] || echo --data "$node/data") 2>>"$work/log" &
	pids+=($!)
done
# The rehearsal's mixer waits for an answer at each step, and gets none once it has begun its proof.
mkfifo "$work/answers"
hustings-lab rehearse faulty-mixer --keys mixer-5/keys --data mixer-5/data 2>>"$work/log" <>"$work/answers" > >(sed -un '/"proof"/!s/.*/go/p' >"$work/answers") &
pids+=($!)
hustings officer start --keys officer-1/keys
echo 'correct horse battery staple' >passphrase
for mixer in mixer-{1..5}; do
	hustings keys backup --keys $mixer/keys --passphrase-file passphrase $mixer/key.backup
	hustings mixer show-backup --keys $mixer/keys --passphrase-file passphrase --backup $mixer/key.backup
done
printf 'id,name,email\n1,One,one@members.example\n2,Two,two@members.example\n' >members.csv
registrar=(--keys registrar-1/keys --data registrar-1/roll)
hustings roll import members.csv "${registrar[@]}"
hustings roll publish "${registrar[@]}"
hustings officer open --keys officer-1/keys
hustings roll export --out "$work/codes" "${registrar[@]}"
codes=($(grep -ohE '[0-9A-Z]{4}(-[0-9A-Z]{4}){7}' "$work"/codes/*.csv | sort -u))
until hustings status 2>&1 | grep -q 'Members may vote'; do sleep 0.2; done
vote() { hustings vote --manifest manifest.json --network network.json --dir "$work/voter-$1" --yes --gap 0 --code "${codes[$1]}" "${@:2}"; }
vote 0 --mark board=1,2 --mark rules=for
vote 1 --mark board=3,1 --mark rules=against
hustings officer stop --keys officer-1/keys
until (($(grep -c 'completion on the record' "$work/log") == 4)); do sleep 0.2; done
sleep 2
hustings status
grep 'proof made' "$work/log"
crash

for copy in board-{2,3}/data/page.html; do ln -f board-1/data/page.html "$copy"; done # The archive then holds it once.
tar --owner 0 --group 0 --numeric-owner --sort name -czf "$archive" -C "$work" mixing
