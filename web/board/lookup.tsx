/** Tells a member whether their slot has been claimed. One of their codes names it. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { Refusal } from "../client/nodes.ts";
import { isReplaced } from "../client/poll.ts";
import type { Code } from "../protocol/code.ts";
import { readCode } from "../ui/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Busy, Notice, type Tone } from "../ui/parts.tsx";
import { useText, type Key } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { Panel } from "./panel.tsx";

function Answer({ board, code }: { board: Board; code: Code }) {
  const { t } = useText();
  const [answer, setAnswer] = useState<readonly [Tone, Key, index?: number]>();
  useTask(
    async (signal) => {
      setAnswer(undefined);
      const claim = await board.claim([code], true, signal);
      setAnswer(claim ? ["info", "slotClaimed", claim.receipt.index] : ["info", "slotFree"]);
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
