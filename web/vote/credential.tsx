/** Claiming the credential ahead of the cast, and what a member who has done so needs. */
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { Action, Disclosure, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { ReservedCode } from "./recovery.tsx";
import type { Vote } from "./standing.ts";
import { ClaimAfterTypingBack } from "./typeback.tsx";

/** Offers to look the member's ballot up, and says what that gives away. */
export function AskTheBoard({ vote, onNone }: { vote: Vote; onNone?: () => void }) {
  const { t } = useText();
  const [answer, setAnswer] = useState<"receiptAsking" | "elsewhereNone" | "slotUnknown">();
  function ask() {
    setAnswer("receiptAsking");
    vote.lookUp().then(
      (found) => {
        if (found) return;
        setAnswer("elsewhereNone");
        onNone?.();
      },
      () => setAnswer("slotUnknown"),
    );
  }
  return (
    <>
      <p>{t("elsewhereText")}</p>
      <div class="actions">
        <Action label="elsewhereDo" onClick={ask} />
      </div>
      <p role="status">{answer && <strong>{t(answer)}</strong>}</p>
    </>
  );
}

/** This browser cannot tell by itself whether another device has cast with the recovery code, so the member may ask. */
export function FinishedElsewhere({ vote }: { vote: Vote }) {
  return (
    <Disclosure title="elsewhereTitle">
      <AskTheBoard vote={vote} />
    </Disclosure>
  );
}

/** What a member who holds a credential needs to know. */
export function Claimed({ vote }: { vote: Vote }) {
  const { t } = useText();
  const box = useRef<HTMLDivElement>(null);
  // The button that claimed has gone, and would otherwise take the focus with it.
  useLayoutEffect(() => {
    if (document.activeElement === document.body) box.current?.focus();
  }, []);
  return (
    <div class="card extras" ref={box} tabIndex={-1}>
      <Notice tone="info">{t("claimed")}</Notice>
      <ReservedCode voter={vote.voter} />
      <FinishedElsewhere vote={vote} />
    </div>
  );
}

/** Offers to claim days ahead, so that the claim and the cast cannot be matched by their times. */
export function EarlyClaim({ vote }: { vote: Vote }) {
  const { t } = useText();
  return (
    <div class="card extras">
      <Disclosure title="earlyClaimTitle">
        <p>{t("earlyClaimText")}</p>
        <ClaimAfterTypingBack vote={vote} offer="earlyClaimStart" />
      </Disclosure>
    </div>
  );
}
