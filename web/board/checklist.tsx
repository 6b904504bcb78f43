/** Where each party stands, and what it must do next. It is one replica's word, and nothing in it is proved. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { parseJson, within } from "../client/nodes.ts";
import { en } from "../locale/board/en.ts";
import { Busy, Code, type Tone } from "../ui/parts.tsx";
import { Own, useText, type Key } from "../ui/text.tsx";
import { useWatch } from "../ui/watch.ts";
import { MAX_REPORT_SIZE, REPORT_MS } from "./status.ts";

const PAUSE_MS = 5000;

const isKey = (name: string): name is Key => Object.hasOwn(en, name);

/** A party's line in `GET /checklist`. */
interface Row {
  readonly party: string;
  readonly name: string;
  readonly state: string;
  readonly next?: string;
  readonly address?: string;
  readonly problem?: string;
  readonly clock_ms?: number;
  readonly codes?: { readonly sent: number; readonly unsent: number };
}

/** What the replica found at one of the voting page's addresses. */
interface Host {
  readonly address: string;
  readonly state: string;
  readonly problem?: string;
}

/** Returns a row for each party, and then one for each host. */
function readRows(body: Uint8Array): readonly Row[] {
  const { parties, hosts = [] } = parseJson(body) as { parties: Row[]; hosts?: Host[] };
  const rows = parties.concat(
    hosts.map(({ address, state, problem }) => ({ party: address, name: "", state, problem })),
  );
  for (const { party, name, state, next = "", address = "", problem = "", clock_ms = 0, codes } of rows) {
    const texts = [party, name, state, next, address, problem].every((text) => typeof text === "string");
    const numbers = [clock_ms, codes?.sent ?? 0, codes?.unsent ?? 0].every(Number.isSafeInteger);
    if (!texts || !numbers) throw new RangeError("no checklist to show");
  }
  return rows;
}

const TONES = new Map<string, Tone>([
  ["down", "bad"],
  ["preparing", "warn"],
  ["ready", "good"],
  ["counting", "info"],
  ["good", "good"],
  ["incomplete", "warn"],
  ["silent", "warn"],
  ["changed", "bad"],
]);

function Party({ row: { party, name, state, next, address, problem, clock_ms, codes } }: { row: Row }) {
  const { t } = useText();
  /** A later release may have values that this page has no words for. */
  function words(field: "state" | "next" | "address", value: string) {
    const key = `${field}.${value}`;
    return isKey(key) ? t(key) : value;
  }
  const seconds = Math.trunc((clock_ms ?? 0) / 1000);
  const clock = seconds === 0 ? "clockRight" : seconds > 0 ? "clockFast" : "clockSlow";
  const facts = [
    address && words("address", address),
    clock_ms !== undefined && t(clock, { n: Math.abs(seconds) }),
    codes && t("codesSent", { sent: codes.sent, unsent: codes.unsent }),
  ].filter(Boolean);
  return (
    <li>
      <strong class="name">{name ? <Own text={name} /> : t("pageHost")}</strong>
      <Code>{party}</Code>
      <span class={`badge ${TONES.get(state) ?? ""}`}>{words("state", state)}</span>
      {facts.length > 0 && <p class="muted">{facts.join(" ")}</p>}
      {problem && state !== "finished" && (
        <p class="muted">
          <bdi lang="en">{problem}</bdi>
        </p>
      )}
      {next && <p>{t("nextStep", { step: words("next", next) })}</p>}
    </li>
  );
}

function Parties({ board }: { board: Board }) {
  const { t } = useText();
  const { value: rows, error } = useWatch(
    (signal) => within(REPORT_MS, signal, (signal) => board.get("/checklist", MAX_REPORT_SIZE, readRows, signal)),
    () => PAUSE_MS,
  );
  if (error) return <p>{t("checklistNone")}</p>;
  if (!rows) return <Busy label="replicasAsking" />;
  return (
    <div class="stack tight">
      <p class="muted">{t("checklistHelp")}</p>
      <ul class="plain rows checklist">
        {rows.map((row, i) => (
          <Party key={i} row={row} />
        ))}
      </ul>
    </div>
  );
}

/** It is in operators' words, so it begins folded. It asks nothing of the replicas until it is opened. */
export function Checklist({ board }: { board: Board }) {
  const [open, setOpen] = useState(false);
  return (
    <div class="card extras">
      <details open={open} onToggle={(event) => setOpen(event.currentTarget.open)}>
        <summary>{useText().t("checklistTitle")}</summary>
        {open && <Parties board={board} />}
      </details>
    </div>
  );
}
