/** Claiming the credential ahead of the cast, and the recovery code that a member then needs. */
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Voter } from "../client/voter.ts";
import { readSpelling, spell } from "../protocol/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Action, Busy, Code, Disclosure, Fact, Notice } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { saveRecoveryCode } from "./keepsakes.ts";
import type { Vote } from "./standing.ts";

/** Shows the recovery code, and offers it as a file. */
export function RecoveryCode({ voter }: { voter: Voter }) {
  const text = useText();
  const { t } = text;
  const [code, setCode] = useState<string | Error>();
  useTask(
    async () => setCode(await voter.recoveryCode()),
    (error) => setCode(error as Error),
    [voter, voter.claimed],
  );
  if (code instanceof Error) return <Notice tone="bad">{t("storageTitle")}</Notice>;
  if (!code) return null;
  return (
    <div class="stack tight">
      <dl class="facts">
        <Fact label="recoveryCode" wide>
          <Code>{code}</Code>
        </Fact>
      </dl>
      <p class="muted">{t("recoveryText")}</p>
      <div class="actions">
        <Action label="recoveryDownload" onClick={() => saveRecoveryCode(text, code)} />
      </div>
    </div>
  );
}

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
      <Disclosure title="recoveryTitle">
        <RecoveryCode voter={vote.voter} />
      </Disclosure>
      <FinishedElsewhere vote={vote} />
    </div>
  );
}

function isSpelling(typed: string, code: string): boolean {
  try {
    return spell(readSpelling(typed)) === code;
  } catch {
    return false;
  }
}

/** A credential that is claimed days ahead must outlive this browser, so the member first types its recovery code back. */
export function EarlyClaim({ vote }: { vote: Vote }) {
  const { t } = useText();
  const [step, setStep] = useState<"offer" | "show" | "type" | "wrong" | "claim">("offer");
  const [typed, setTyped] = useState("");
  const shown = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    if (step === "show") shown.current?.focus();
    if (step !== "offer") guardTaps();
  }, [step]);
  async function check() {
    const right = isSpelling(typed, await vote.voter.recoveryCode());
    setStep(right ? "claim" : "wrong");
    if (right) await vote.claim();
  }
  function submit() {
    if (step === "offer") setStep("show");
    else if (step === "show") setStep("type");
    else if (step !== "claim") check().catch(vote.stop);
  }
  const typing = step !== "offer" && step !== "show";
  return (
    <div class="card extras">
      <Disclosure title="earlyClaimTitle">
        <p>{t("earlyClaimText")}</p>
        <Form onSubmit={submit}>
          <div role="status" ref={shown} tabIndex={-1}>
            {step === "show" && <RecoveryCode voter={vote.voter} />}
            {step === "claim" && <Busy label="claiming" />}
          </div>
          {typing && (
            <Field
              label={t("earlyClaimType")}
              value={typed}
              onInput={setTyped}
              error={step === "wrong" ? "recoveryBad" : undefined}
              focus
            />
          )}
          <div class="actions">
            <button class="button primary">
              {t(typing ? "earlyClaimDo" : step === "show" ? "earlyClaimWritten" : "earlyClaimStart")}
            </button>
            {typing && <Action label="back" onClick={() => setStep("show")} />}
          </div>
        </Form>
      </Disclosure>
    </div>
  );
}
