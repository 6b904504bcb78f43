import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import type { Values } from "./api.ts";
import { electionForm, tablesOf, type Form } from "./settings.ts";

/** Those that a charter fixes or refuses, and those that have no field of their own. */
const ELSEWHERE =
  `version cards page_addresses claim_carriers ballot_carriers board_quorum receipt_quorum issuer_threshold
  reminders resend sign_in paper ballots_only hold_result_until max_members no_custodians group chair_decides
  translations mail meeting`.split(/\s+/);

function namesIn(form: Form, values: Values): string[] {
  const own = [...form.settings, ...(form.more ?? [])].flatMap(({ name }) => name.split("/"));
  const listed = (form.lists ?? []).flatMap((list) => [
    list.name,
    ...[...tablesOf(values[list.name]), {}].flatMap((table) => namesIn(list.form(table), table)),
  ]);
  return [...own, ...listed, ...(form.parts ?? []).flatMap((part) => namesIn(part, values))];
}

test("the desk has a control for every setting that a call can have", () => {
  const folder = new URL("../../internal/party/officer/", import.meta.url);
  const source = readdirSync(folder)
    .filter((name) => name.endsWith(".go"))
    .map((name) => readFileSync(new URL(name, folder), "utf8"));
  const structs =
    source.join("").match(/^type draft(File|Contest|Candidate|Limit|Class|Constituencies) struct \{[^]*?^\}/gm) ?? [];
  assert.equal(structs.length, 6);
  const file = { contest: [{ rule: "motion" }, { rule: "meek" }] };
  const offered = [...ELSEWHERE, ...namesIn(electionForm(file, { classes: true, shortest_poll_seconds: 0 }), file)];
  const settings = [...structs.join("").matchAll(/toml:"(\w+)"/g)].map(([, name = ""]) => name);
  assert.deepEqual(
    settings.filter((name) => !offered.includes(name)),
    [],
  );
});
