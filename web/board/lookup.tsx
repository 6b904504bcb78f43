/** Tells a member whether their slot has been claimed, or marked for a paper ballot. One of their codes names it. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { Refusal } from "../client/nodes.ts";
import { isReplaced } from "../client/poll.ts";
import type { Code } from "../protocol/code.ts";
import { parseEntry } from "../protocol/entry.ts";
import { readCode } from "../ui/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Busy, Notice, type Tone } from "../ui/parts.tsx";
import { useText, type Key } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { Panel } from "./panel.tsx";

/** The most entries that a replica lists at once. */
const MOST_LISTED = 1000;

/**
 * Tells whether every registrar has listed a slot's envelope, and the papers have not been given up. It reads all the
 * marks, and so does not name the slot.
 */
function isMarked(board: Board, slot: number, signal: AbortSignal): Promise<boolean> {
  const { election } = board;
  function read(all: Uint8Array[]) {
    if (all.length === MOST_LISTED) throw new RangeError("there are too many marks for a page to read");
    const entries = all.map((bytes) => parseEntry(election, bytes));
    if (entries.some((entry) => entry.kind === "unseal" && entry.incomplete)) return false;
    const listing = entries.filter((entry) => entry.kind === "marks" && entry.slots.includes(slot));
    return listing.length === election.cards.registrar.length;
  }
  return board.entries(["marks", "unseal"], read, signal);
}

function Answer({ board, code }: { board: Board; code: Code }) {
  const { t } = useText();
  const [answer, setAnswer] = useState<readonly [Tone, Key, index?: number]>();
  useTask(
    async (signal) => {
      setAnswer(undefined);
      const takesPaper = !!board.election.manifest.return_address;
      if (takesPaper && (await isMarked(board, code.slot, signal))) {
        setAnswer(["info", "slotOnPaper"]);
        return;
      }
      const claim = await board.claim([code], true, signal);
      setAnswer(
        claim ? ["info", "slotClaimed", claim.receipt.index] : ["info", takesPaper ? "slotUnmarked" : "slotFree"],
      );
    },
    (error) => {
      if (!(error instanceof Refusal)) setAnswer(["warn", "slotUnknown"]);
      else if (isReplaced(error)) setAnswer(["warn", "replacedTitle"]);
      else setAnswer(["warn", error.reason === "old-code" ? "oldCodeTitle" : "notOnRollTitle"]);
    },
    [code],
  );
  if (!answer) return <Busy label="checking" />;
  const [tone, key, index = 0] = answer;
  return <Notice tone={tone}>{t(key, { n: index })}</Notice>;
}

export function SlotCheck({ board }: { board: Board }) {
  const { t } = useText();
  const [typed, setTyped] = useState("");
  const [asked, setAsked] = useState<Code | Key>();
  function edit(text: string) {
    setTyped(text);
    setAsked(undefined);
  }
  return (
    <Panel title={t("slotTitle")}>
      <p class="muted">{t("slotHelp")}</p>
      <Form onSubmit={() => setAsked(readCode(board.election, typed))}>
        <Field
          label={t("code")}
          value={typed}
          onInput={edit}
          hint="codeFormat"
          error={typeof asked === "string" ? asked : undefined}
        />
        <div class="actions">
          <button class="button primary">{t("check")}</button>
        </div>
      </Form>
      <div role="status">{typeof asked === "object" && <Answer board={board} code={asked} />}</div>
    </Panel>
  );
}
