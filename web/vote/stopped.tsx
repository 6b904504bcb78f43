/** Why a member cannot go on. Each screen says whether a ballot is saved, and what to do next. */
import { useState } from "preact/hooks";
import type { Board, Proved } from "../client/board.ts";
import { Refusal } from "../client/nodes.ts";
import { BadIssuers, Used, type Voter } from "../client/voter.ts";
import { StorageError } from "../client/wallet.ts";
import { Field, Form } from "../ui/parts.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { Action, Message } from "./screen.tsx";

export function Closed({ board, text }: { board: Board; text: "closedText" | "lateText" }) {
  return (
    <Message tone="warn" icon="clock" title="closedTitle" text={text}>
      <div class="actions">
        <a class="button primary" href={usePageLink(board, "/board")}>
          {useText().t("seeResult")}
        </a>
      </div>
    </Message>
  );
}

function UsedCode({ voter, claim, onRestored }: { voter: Voter; claim: Proved<"claim">; onRestored: () => void }) {
  const { t } = useText();
  const [typed, setTyped] = useState("");
  const [error, setError] = useState<"recoveryBad" | "storageTitle">();
  function restore() {
    voter.restore(claim, typed).then(
      (right) => (right ? onRestored() : setError("recoveryBad")),
      (error: unknown) => setError(error instanceof StorageError ? "storageTitle" : "recoveryBad"),
    );
  }
  return (
    <Message tone="warn" title="usedTitle" text="usedText" values={{ n: claim.receipt.index }}>
      <div class="card">
        <ul class="cases">
          <li>{t("usedVoted")}</li>
          <li>{t("usedUnfinished")}</li>
          <li>{t("usedNotYou")}</li>
        </ul>
        <Form onSubmit={restore}>
          <Field label={t("recoveryCode")} value={typed} onInput={setTyped} hint="codeFormat" error={error} />
          <div class="actions">
            <button class="button primary">{t("continue")}</button>
          </div>
        </Form>
      </div>
    </Message>
  );
}

function cause(error: unknown) {
  if (error instanceof StorageError) return "storage";
  if (error instanceof BadIssuers) return "fault";
  if (!(error instanceof Refusal)) return "broken";
  if (error.reason === "old-code") return "oldCode";
  return error.reason === "not-on-roll" || error.reason === "forged" ? "notOnRoll" : "fault";
}

export function Stopped({ voter, error, onRetry }: { voter: Voter; error: unknown; onRetry: () => void }) {
  if (error instanceof Used) return <UsedCode voter={voter} claim={error.claim} onRestored={onRetry} />;
  const why = cause(error);
  return (
    <Message tone="bad" title={`${why}Title`} text={`${why}Text`}>
      <div class="actions">
        <Action label="tryAgain" primary onClick={onRetry} />
      </div>
    </Message>
  );
}
