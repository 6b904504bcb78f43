/** Why a member cannot go on. Each screen says whether a ballot is saved, and what to do next. */
import { useState } from "preact/hooks";
import type { Proved } from "../client/board.ts";
import { isReplaced, type Poll } from "../client/poll.ts";
import { BadIssuers, Used } from "../client/claiming.ts";
import { Refusal } from "../client/nodes.ts";
import { StorageError } from "../client/wallet.ts";
import { hasStamps } from "../protocol/stamp.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Action, Busy, Disclosure, Notice } from "../ui/parts.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText, type Key } from "../ui/text.tsx";
import { FinishedElsewhere } from "./credential.tsx";
import { RecoveryCode } from "./recovery.tsx";
import { Message } from "./screen.tsx";
import type { Vote } from "./standing.ts";

function BoardLink({ vote, label = "seeResult" }: { vote: Vote; label?: Key }) {
  return (
    <div class="actions">
      <a class="button" href={usePageLink(vote.voter.board, "/board")}>
        {useText().t(label)}
      </a>
    </div>
  );
}

/** A member who has claimed may have finished on another device, whether or not a ballot from here came `late`. */
export function Closed({ vote, poll, late }: { vote: Vote; poll?: Poll; late?: boolean }) {
  const { t } = useText();
  const { claimed, stamp, election } = vote.voter;
  // A stamp stays in the browser that got it.
  const mayHaveStamp = poll?.phase === "closing" && hasStamps(election) && !claimed && !stamp;
  const text = !late ? "closedText" : claimed ? "lateClaimedText" : "lateText";
  return (
    <Message tone="warn" icon="clock" title="closedTitle" text={text}>
      {mayHaveStamp && <Notice tone="info">{t("closedElsewhere")}</Notice>}
      {claimed && (
        <div class="card extras">
          <FinishedElsewhere vote={vote} />
        </div>
      )}
      <BoardLink vote={vote} />
    </Message>
  );
}

function Restore({ vote, claim }: { vote: Vote; claim: Proved<"claim"> }) {
  const { t } = useText();
  const [typed, setTyped] = useState("");
  const [error, setError] = useState<"recoveryBad" | "storageTitle">();
  const [looking, setLooking] = useState(false);
  /** The other device may have finished. If no server says so, the member can still cast, and no ballot counts twice. */
  async function goOn() {
    setError(undefined);
    setLooking(true);
    const found = await vote.lookUp().catch(console.warn);
    if (!found) vote.refresh();
  }
  function restore() {
    if (looking) return;
    vote.voter.restore(claim, typed).then(
      (right) => (right ? goOn() : setError("recoveryBad")),
      (error: unknown) => setError(error instanceof StorageError ? "storageTitle" : "recoveryBad"),
    );
  }
  return (
    <Disclosure title="usedUnfinishedTitle">
      <p>{t("usedUnfinished")}</p>
      <Form onSubmit={restore}>
        <Field label={t("recoveryCode")} value={typed} onInput={setTyped} hint="codeFormat" error={error} />
        <div class="actions">
          <button class="button primary">{t("continue")}</button>
        </div>
        {looking && <Busy label="checking" />}
        <p class="muted note">{t("elsewhereText")}</p>
      </Form>
    </Disclosure>
  );
}

interface StoppedProps {
  vote: Vote;
  poll?: Poll;
  onCheck: () => void;
}

/** Nearly everyone who sees this has simply voted already, so the other two cases are folded away. */
function UsedCode({ vote, poll, claim, onCheck }: StoppedProps & { claim: Proved<"claim"> }) {
  const { t } = useText();
  const usual = poll?.phase === "closed" ? "usedClosedText" : "usedText";
  return (
    <Message tone="info" icon="ballot" title="usedTitle" text={vote.voter.board.restored ? "restoredText" : usual}>
      {vote.voter.hasChosen && <Notice tone="warn" title={t("usedChoices")} />}
      <div class="actions">
        <Action label="checkTitle" onClick={onCheck} />
      </div>
      <div class="card extras">
        <Restore vote={vote} claim={claim} />
        <Disclosure title="usedNotYouTitle">
          <p>{t("usedNotYou", { n: claim.receipt.index })}</p>
        </Disclosure>
      </div>
      <BoardLink vote={vote} />
    </Message>
  );
}

/** Names the texts that explain an error. */
export function cause(error: unknown) {
  if (error instanceof StorageError) return "storage";
  if (error instanceof BadIssuers) return "fault";
  if (!(error instanceof Refusal)) return "broken";
  if (isReplaced(error)) return "replaced";
  if (error.reason === "too-early") return "early";
  if (error.reason === "old-code") return "oldCode";
  return error.reason === "not-on-roll" || error.reason === "forged" ? "notOnRoll" : "fault";
}

export function Stopped({ vote, poll, error, onCheck }: StoppedProps & { error: unknown }) {
  if (error instanceof Used) return <UsedCode vote={vote} claim={error.claim} poll={poll} onCheck={onCheck} />;
  if (error instanceof Refusal && error.reason === "excess") {
    return (
      <Message tone="bad" title="forgedTitle" text="excessText">
        <BoardLink vote={vote} label="publicBoard" />
      </Message>
    );
  }
  const { voter } = vote;
  const mayBeVoid = voter.board.restored && error instanceof Refusal && error.reason === "forged";
  const why = mayBeVoid ? "oldCode" : cause(error);
  return (
    <Message tone="bad" title={`${why}Title`} text={`${why}Text`}>
      <div class="actions">
        <Action label="tryAgain" primary onClick={vote.refresh} />
      </div>
      {why !== "storage" && (voter.claimed || voter.unconfirmed) && (
        <div class="card">
          <RecoveryCode voter={voter} />
        </div>
      )}
    </Message>
  );
}
