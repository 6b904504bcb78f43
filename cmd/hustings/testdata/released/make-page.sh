#!/bin/bash
# Makes page6.tar.gz with release 6's program and page, in Chromium:
#
#	./make-page.sh /path/to/a/checkout/of/6a4adab5/after/make-build
#
# The archive holds a stopped club of three members, their links, and in browser.json what one browser had stored.
# There the first member has voted, and the second has marked their ballot and reserved it. The keys protect nothing.
set -euo pipefail
checkout=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/page6.tar.gz work=$(mktemp -d)
program=$checkout/bin/hustings
trap 'kill $(jobs -p) 2>/dev/null || true; rm -r "$work"' EXIT

cd "$work"
cat >election.toml <<END
version = 6
title = "Harbour Club"
opens = "2020-01-01 09:00 UTC"
closes = "2200-01-01 09:00 UTC"
closes_by_hand = true
grace = "1s"

[[contest]]
id = "board"
rule = "approval"
title = "Board"
seats = 1
candidate = [{ name = "Alder" }, { name = "Birch" }, { name = "Cedar" }]
END
printf 'id,name\n1,Member 1\n2,Member 2\n3,Member 3\n' >members.csv
XDG_STATE_HOME=$work/state "$program" club election.toml members.csv --public http://127.0.0.1:21446 --backup backup --yes >said 2>&1 &
until grep -q 'Leave this running' said && (cd club && "$program" status 2>&1 | grep -q 'Members may vote'); do kill -0 $! && sleep 0.2; done
for n in 1 2 3; do
	(cd club && "$program" roll export --member $n --out "../merge$n" --keys keys/registrar --yes)
	grep -ohE 'http:[^,"[:space:]]+' "merge$n"/* | head -1 >>links.txt
done

cat >vote.mts <<END
import { readFileSync } from "node:fs";
import { cast, device, launch, press, reserve, shows } from "$checkout/web/test/browser.ts";
const [first, second] = readFileSync("links.txt", "utf8").split("\n");
const browser = await launch();
const phone = await device(browser);
async function mark(link: string, name: string) {
  const page = await phone.open(link);
  await press(page, "startOwn");
  await page.getByRole("checkbox", { name }).check();
  await press(page, "toReview");
  return page;
}
const voted = await mark(first, "Alder");
await cast(voted);
await voted.close();
const reserved = await mark(second, "Birch");
await reserve(reserved);
await shows(reserved, "claimed");
await phone.storageState({ path: "browser.json", indexedDB: true });
await browser.close();
END
"$checkout/web/node_modules/.bin/tsx" --tsconfig "$checkout/web/tsconfig.json" vote.mts
kill $! && wait
tar --owner 0 --group 0 --numeric-owner --sort name --exclude letters --exclude log.jsonl -cf - election.toml members.csv links.txt browser.json club state backup |
	gzip -9 >"$archive"
