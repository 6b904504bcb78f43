#!/bin/bash
# Makes versionN.tar.gz with the last release that made elections of version N:
#
#	./make.sh 1 /path/to/a/build/of/4b5525e
#	./make.sh 2 /path/to/a/build/of/5cb1a39
#	./make.sh 3 /path/to/a/build/of/b7a05b1
#	./make.sh 4 /path/to/a/build/of/3dc2007e
#	./make.sh 5 /path/to/a/build/of/b317e9f4
#	./make.sh 6 /path/to/a/build/of/6a4adab5
#
# The archive holds:
#	voting/      a poll that was killed with two ballots saved and a third credential claimed
#	mixing/      the same poll, killed after the close with only the first mixer's shuffle done
#	decrypting/  from version 2, the same with every shuffle done, and only the last mixer's decryption
#	records/     finished records: plain, custodians (who stood in for a mixer) and cheat, and from version 2, classes
# From version 2, the poll also has a correction, a reissued code and a member who was added after the opening.
# The keys in it protect nothing. The poll closes by hand, so it never goes out of date.
set -euo pipefail
version=$1 program=$(realpath "$2") archive=$(realpath "$(dirname "$0")")/version$1.tar.gz work=$(mktemp -d)
hustings() { "$program" "$@" $( ((version < 5)) || echo --yes); }
pids=()
crash() { { kill -9 "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null || true; pids=(); }
trap 'crash; rm -r "$work"' EXIT
start() {
	for node; do
		"$program" "${node%-*}" --keys "$node/keys" $([[ $node == i* ]] || echo --data "$node/data") 2>>"$work/log" &
		pids+=($!)
	done
}
await() { until hustings status 2>&1 | grep -q "$1"; do sleep 0.2; done; }
vote() { hustings vote --manifest manifest.json --network network.json --dir "voter-$1" --yes --gap 0 --code "$(sed -n "$1p" codes.txt)" "${@:2}"; }
servers=(board-{1,2,3} issuer-{1,2,3} intake-1)

mkdir -p "$work/voting/cards" "$work/records" && cd "$work/voting"
port=21300 board=http://127.0.0.1:21303
for party in officer-1 registrar-1 custodian-{1,2,3} mixer-{1,2,3} "${servers[@]}"; do
	addresses=()
	[[ $party != intake-1 ]] || ((version < 5)) || port=$((port + version)) # The manifest fixes it, and the versions are tested side by side.
	[[ $party != [bi]* ]] || addresses+=(--public "http://127.0.0.1:$((port++))")
	[[ $party != [bm]* ]] || addresses+=(--peer "127.0.0.1:$((port++))")
	hustings keys create --role "${party%-*}" --name "$party" --keys "$party/keys" --card "cards/$party.card" "${addresses[@]}" >/dev/null
done
hustings init
sed -i 's/^opens.*/opens = "2020-01-01 09:00 UTC"/; s/^closes =.*/closes = "2200-01-01 09:00 UTC"/; s/^closes_by_hand.*/closes_by_hand = true/
	s/^grace.*/grace = "1s"/; s/^mixer_deadline.*/mixer_deadline = "2s"/
	s/First Candidate/Ada/; s/Second Candidate/Bo/; s/Third Candidate/Cy/; /^statement/d; s/The wording of the motion/Meet in May/' election.toml
((version < 5)) || python3 -c 'import re; text = open("election.toml").read(); open("election.toml", "w").write(re.sub(r"(?m)^\[\[group]]\n.*\n.*\n", "", text))'
hustings officer manifest --keys officer-1/keys
start "${servers[@]}" mixer-{1,2,3}
hustings officer start --keys officer-1/keys
echo 'correct horse battery staple' >passphrase
for mixer in mixer-{1,2,3}; do
	hustings keys backup --keys $mixer/keys --passphrase-file passphrase $mixer/key.backup
	hustings mixer show-backup --keys $mixer/keys --passphrase-file passphrase --backup $mixer/key.backup
done
for custodian in custodian-{1,2,3}; do hustings custodian confirm --keys $custodian/keys; done
{ echo id,name,email; for n in 1 2 3 4 5 6; do echo "$n,Member $n,member$n@members.example"; done; } >members.csv
registrar=(--keys registrar-1/keys --data registrar-1/roll)
hustings roll import members.csv "${registrar[@]}"
hustings roll publish "${registrar[@]}"
hustings officer open --keys officer-1/keys
hustings roll export --out "$work/codes" "${registrar[@]}"
python3 -c 'import csv, sys; [print(r["code"]) for r in sorted(csv.DictReader(sys.stdin), key=lambda r: r["email"])]' < <(sed '1s/^\xef\xbb\xbf//' "$work"/codes/*.csv) >codes.txt
await 'Members may vote'
vote 1 --mark board=1,2 --mark rules=for
vote 2 --mark board=3,1 --mark rules=against
vote 3 --claim-only
cp voter-1/*/*/receipt receipt.txt
if ((version >= 2)); then
	((version < 3)) || hustings roll agree correct board 3 --statement 'Keeps bees.' --keys registrar-1/keys
	hustings officer correct board 3 --statement 'Keeps bees.' --keys officer-1/keys
	hustings roll reissue 6 "${registrar[@]}"
	echo '7,Member 7,member7@members.example' >>members.csv
	hustings roll import members.csv $( ((version >= 5)) || echo --update) "${registrar[@]}"
	hustings roll publish "${registrar[@]}"
	hustings officer amend --add 1 --keys officer-1/keys
fi
crash

cp -r "$work/voting" "$work/mixing" && cd "$work/mixing"
start "${servers[@]}" mixer-{1,2} # From version 4, the replicas restart only beside two mixers.
await 'Members may vote'
kill -9 "${pids[-1]}"
hustings officer stop --keys officer-1/keys
until grep -q 'completion on the record' "$work/log"; do sleep 0.2; done
crash

if ((version >= 2)); then
	cp -r "$work/mixing" "$work/decrypting" && cd "$work/decrypting"
	start "${servers[@]}" mixer-{1,2}
	await 'mixer:2 .* shuffled'
	kill -9 "${pids[@]: -2}"
	start mixer-3
	await 'mixer:3 .* decrypted'
	crash
fi

cp -r "$work/mixing" "$work/plain" && cd "$work/plain"
start "${servers[@]}" mixer-{1,2,3}
hustings verify $board --follow
hustings export $board "$work/records/plain"
crash

cp -r "$work/mixing" "$work/custodians" && cd "$work/custodians"
start "${servers[@]}" mixer-{1,2}
sleep 8
standing=()
for custodian in custodian-{1,2}; do
	hustings custodian stand-in --keys $custodian/keys --data $custodian/data --mixer 3 $( ((version < 4)) || echo --yes) &
	standing+=($!)
done
wait "${standing[@]}"
hustings verify $board --follow
hustings export $board "$work/records/custodians"
crash

cd "$work"
cat >cheat.json <<END
{"name": "cheat", "seed": 1, "members": 10, "arrivals": [{"seconds": 1, "per_second": 7}],
 "contests": [{"id": "board", "rule": "scottish-stv", "seats": 2, "candidates": 4, "mean_marks": 2}],
 "faults": [{"at": "shuffle:50%", "do": "cheat", "node": "mixer:2"}, {"at": "decrypt:50%", "do": "cheat", "node": "mixer:1"}]}
END
hustings rehearse cheat.json --dir cheat --replicas 3 --issuers 3 --intakes 1 --mixers 3
cp -r cheat/record records/cheat
if ((version >= 2)); then
	cat >classes.json <<END
{"name": "classes", "seed": 1, "members": 20, "arrivals": [{"seconds": 1, "per_second": 16}],
 "classes": [{"id": "north", "share": 0.5, "weight": 3}, {"id": "south", "share": 0.5}],
 "contests": [{"id": "board", "rule": "scottish-stv", "seats": 2, "candidates": 4, "mean_marks": 2, "classes": ["north"]}, {"id": "rules", "rule": "motion"}]}
END
	hustings rehearse classes.json --dir classes --replicas 3 --issuers 3 --intakes 1 --mixers 3
	cp -r classes/record records/classes
fi
for record in records/*; do hustings verify "$record" --json >"$record.json"; done
cp voting/board-1/data/page.html page.html
for copy in $(find ./*/ -size "$(stat -c %s page.html)c"); do ! cmp -s page.html "$copy" || ln -f page.html "$copy"; done # The archive then holds it once.
tar --owner 0 --group 0 --numeric-owner --sort name -czf "$archive" voting mixing $(ls -d decrypting 2>/dev/null) records
